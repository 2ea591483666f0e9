// Streams one request with OpenAI's Node SDK and prints each event as a line of JSON.
// Usage: OPENAI_BASE_URL=... OPENAI_API_KEY=... node client.cjs REQUEST_JSON

const { OpenAI } = require("openai");

async function streamRequest(request) {
  const client = new OpenAI({ maxRetries: 0 });
  const endpoint = request.messages ? client.chat.completions : client.completions;
  for await (const event of await endpoint.create(request)) console.log(JSON.stringify(event));
}

streamRequest(JSON.parse(process.argv[2]));
