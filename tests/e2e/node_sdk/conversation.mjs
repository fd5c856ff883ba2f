// The Vercel AI SDK on a conversation that OpenAI's SDK has created. Prints the answers as JSON.
// Usage: node conversation.mjs STATE_DIRECTORY QUESTION...
import { readFileSync } from "node:fs";
import { createOpenAI } from "@ai-sdk/openai";
import { stepCountIs, streamText, tool } from "ai";
import OpenAI from "openai";
import { z } from "zod";

const [stateDirectory, ...questions] = process.argv.slice(2);
const cluster = JSON.parse(readFileSync(`${stateDirectory}/cluster.json`, "utf8"));
const getOptions = (index) => ({
  baseURL: `${cluster.routers[index % cluster.routers.length].url}/v1`,
  apiKey: cluster.api_keys[0],
});
const getWeather = tool({
  inputSchema: z.object({ city: z.string() }),
  execute: ({ city }) => `sunny in ${city}`,
});

const conversation = await new OpenAI(getOptions(0)).conversations.create();
const answers = [];
for (const [index, prompt] of questions.entries()) {
  const result = streamText({
    model: createOpenAI(getOptions(index))(cluster.model),
    system: "Be brief.",
    prompt,
    providerOptions: { openai: { conversation: conversation.id } },
    tools: { get_weather: getWeather },
    stopWhen: stepCountIs(3),
  });
  answers.push(await result.text);
}
console.log(JSON.stringify(answers));
