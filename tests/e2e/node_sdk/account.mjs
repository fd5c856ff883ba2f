// Manages a tenant's account with the official Node SDK, and prints what it observed as JSON.
// Usage: node account.mjs STATE_DIRECTORY
import { readFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import OpenAI from "openai";

const cluster = JSON.parse(readFileSync(`${process.argv[2]}/cluster.json`, "utf8"));
const baseURL = `${cluster.routers[0].url}/v1`;
const adminAPIKey = cluster.tenant_admin_keys[1];
const { projects, usage } = new OpenAI({ baseURL, apiKey: null, adminAPIKey }).admin.organization;

const { id: project_id } = await projects.create({ name: "node" });
const { api_key: key } = await projects.serviceAccounts.create(project_id, { name: "ci" });
const client = new OpenAI({ baseURL, apiKey: key.value });
const { usage: tokens } = await client.responses.create({ model: cluster.model, input: "Hello" });

const start_time = Math.floor(Date.now() / 1000) - 600;
const query = { start_time, project_ids: [project_id], group_by: ["api_key_id", "project_id"] };
const listResults = (page) => page.data.flatMap((bucket) => bucket.results);
let results = [];
while (!results.length) {
  await setTimeout(200);
  results = listResults(await usage.completions(query));
}
const costs = listResults(await usage.costs(query));

await projects.apiKeys.delete(key.id, { project_id });
const revokedStatus = await client.models.list().catch((error) => error.status);
const names = [];
for await (const project of projects.list({ limit: 1 })) names.push(project.name);
console.log(JSON.stringify({ keyId: key.id, tokens, results, costs, revokedStatus, names }));
