// Runs one batch with the official Node SDK, and prints what it observed as JSON.
// Usage: node batches.mjs STATE_DIRECTORY INPUT_PATH
import { createReadStream, readFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import OpenAI from "openai";

const [stateDirectory, inputPath] = process.argv.slice(2);
const cluster = JSON.parse(readFileSync(`${stateDirectory}/cluster.json`, "utf8"));
const client = new OpenAI({ baseURL: `${cluster.routers[0].url}/v1`, apiKey: cluster.api_keys[0] });

const file = await client.files.create({
  file: createReadStream(inputPath),
  purpose: "batch",
  expires_after: { anchor: "created_at", seconds: 3600 },
});
await client.files.waitForProcessing(file.id);
let batch = await client.batches.create({
  input_file_id: file.id,
  endpoint: "/v1/chat/completions",
  completion_window: "24h",
});
while (["validating", "in_progress", "finalizing"].includes(batch.status)) {
  await setTimeout(100);
  batch = await client.batches.retrieve(batch.id);
}
const output = await (await client.files.content(batch.output_file_id)).text();
const batchIds = [];
for await (const each of client.batches.list({ limit: 3 })) batchIds.push(each.id);
await client.files.delete(file.id);
console.log(
  JSON.stringify({
    filename: file.filename,
    status: batch.status,
    customIds: output.trim().split("\n").map((line) => JSON.parse(line).custom_id).sort(),
    isListed: batchIds.includes(batch.id),
    statusAfterDelete: await client.files.retrieve(file.id).catch((error) => error.status),
  }),
);
