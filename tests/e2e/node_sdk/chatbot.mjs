// The Vercel AI SDK's chatbot with its default settings. Prints each turn's answer as JSON.
// Usage: node chatbot.mjs STATE_DIRECTORY QUESTION...
import { readFileSync } from "node:fs";
import { createOpenAI } from "@ai-sdk/openai";
import { convertToModelMessages, readUIMessageStream, stepCountIs, streamText, tool } from "ai";
import { z } from "zod";

const [stateDirectory, ...questions] = process.argv.slice(2);
const cluster = JSON.parse(readFileSync(`${stateDirectory}/cluster.json`, "utf8"));
const getWeather = tool({
  inputSchema: z.object({ city: z.string() }),
  execute: ({ city }) => `sunny in ${city}`,
});

const messages = [];
const answers = [];
for (const [index, text] of questions.entries()) {
  const router = cluster.routers[index % cluster.routers.length];
  const openai = createOpenAI({ baseURL: `${router.url}/v1`, apiKey: cluster.api_keys[0] });
  messages.push({ role: "user", parts: [{ type: "text", text }] });
  const result = streamText({
    model: openai(cluster.model),
    system: "Be brief.",
    messages: await convertToModelMessages(messages),
    tools: { get_weather: getWeather },
    stopWhen: stepCountIs(3),
  });
  let reply;
  const stream = result.toUIMessageStream();
  for await (reply of readUIMessageStream({ stream, terminateOnError: true }));
  messages.push(reply);
  answers.push(await result.text);
}
console.log(JSON.stringify(answers));
