// Runs one scenario with the official Node SDK, and prints what it observed as JSON.
// Usage: node client.mjs SCENARIO STATE_DIRECTORY
import { readFileSync } from "node:fs";
import OpenAI from "openai";

const [scenarioName, stateDirectory] = process.argv.slice(2);
const cluster = JSON.parse(readFileSync(`${stateDirectory}/cluster.json`, "utf8"));
const [client, otherClient] = cluster.routers.map(
  (router) => new OpenAI({ baseURL: `${router.url}/v1`, apiKey: cluster.api_keys[0] }),
);

const buildChatRequest = (tokenCount) => ({
  model: cluster.model,
  messages: [{ role: "user", content: "Hello" }],
  fake_output_tokens: tokenCount,
});
const buildResponseRequest = (tokenCount) => ({
  model: cluster.model,
  input: "Hello",
  fake_output_tokens: tokenCount,
});
const getText = (completion) => completion.choices[0].message.content;
const captureError = (promise) => promise.then(() => null, (error) => error.error);

async function setPower(share) {
  for (const node of cluster.nodes) {
    const body = JSON.stringify({ budget_watts: share * node.full_draw_watts });
    await fetch(node.panel_url, { method: "PUT", body });
  }
}

const scenarios = {
  async chat() {
    const streamed = await client.chat.completions.stream(buildChatRequest(20)).finalChatCompletion();
    const fetched = await otherClient.chat.completions.retrieve(streamed.id);
    const created = await client.chat.completions.create(buildChatRequest(20));
    await otherClient.chat.completions.delete(created.id);
    return {
      streamed: getText(streamed),
      fetched: getText(fetched),
      created: getText(created),
      hasIdHeader: created._request_id === created.id,
      deleted: await captureError(client.chat.completions.retrieve(created.id)),
    };
  },

  async responses() {
    const streamed = await client.responses.stream(buildResponseRequest(20)).finalResponse();
    const replayed = await otherClient.responses
      .stream({ response_id: streamed.id, starting_after: 3 })
      .finalResponse();
    const running = await client.responses.create({ ...buildResponseRequest(10000), background: true });
    const follower = client.responses.stream({ response_id: running.id });
    const followerError = captureError(follower.finalResponse());
    await follower.emitted("response.created");
    return {
      streamed: streamed.output_text,
      replayed: replayed.output_text,
      fetched: (await otherClient.responses.retrieve(streamed.id)).output_text,
      cancelledStatus: (await otherClient.responses.cancel(running.id)).status,
      cancelledStream: await followerError,
    };
  },

  async reclaim() {
    const chat = client.chat.completions.stream(buildChatRequest(400));
    const response = client.responses.stream(buildResponseRequest(400));
    const errors = [chat.finalChatCompletion(), response.finalResponse()].map(captureError);
    await Promise.all([chat.emitted("content"), response.emitted("response.output_text.delta")]);
    await setPower(0);
    const [chatError, responseError] = await Promise.all(errors);
    await setPower(1);
    const cursor = { response_id: responseError.request_id };
    const query = { stream: true, attempt: responseError.next_attempt };
    return {
      chatError,
      responseError,
      resumeError: await captureError(otherClient.responses.stream(cursor).finalResponse()),
      chatText: getText(await otherClient.chat.completions.retrieve(chatError.request_id)),
      responseText: (await otherClient.responses.stream(cursor, { query }).finalResponse()).output_text,
    };
  },
};

console.log(JSON.stringify(await scenarios[scenarioName]()));
