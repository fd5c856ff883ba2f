// Streams with the official Node SDK, without retries, until its standard input ends.
// Prints the result of each stream on a line. Usage: node load.mjs MODEL TOKEN_COUNT...
import OpenAI from "openai";

const [model, ...tokenCounts] = process.argv.slice(2);
const client = new OpenAI({ maxRetries: 0 });
let isStopping = false;
process.stdin.resume().on("end", () => (isStopping = true));

async function runStreams(tokenCount) {
  const messages = [{ role: "user", content: "Hello" }];
  while (!isStopping) {
    const stream = client.chat.completions.stream({ model, messages, fake_output_tokens: tokenCount });
    const checkText = (text) => (text.split(" ").length > tokenCount ? "completed" : "truncated");
    console.log(await stream.finalContent().then(checkText, (error) => error.code ?? error.message));
  }
}

await Promise.all(tokenCounts.map(Number).map(runStreams));
