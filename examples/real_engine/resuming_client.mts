// Prints one answer's text, with an official SDK and the spotmesh fetch.
// Usage: SPOTMESH_API_KEY=... node resuming_client.mjs API REQUEST_JSON ROUTER_URL...

import Anthropic from "@anthropic-ai/sdk";
import OpenAI from "openai";
import { createResumingFetch } from "spotmesh-fetch";

const [api, json, ...routerUrls] = process.argv.slice(2);
const request = JSON.parse(json);
const options = { apiKey: process.env.SPOTMESH_API_KEY, maxRetries: 0, fetch: createResumingFetch({ routerUrls }) };
const client = new OpenAI({ baseURL: `${routerUrls[0]}/v1`, ...options });

let text = "";
if (api === "messages") {
  text = await new Anthropic({ baseURL: routerUrls[0], ...options }).messages.stream(request).finalText();
} else if (api === "responses") {
  const parameters: OpenAI.Responses.ResponseCreateParamsStreaming = { ...request, stream: true };
  for await (const event of await client.responses.create(parameters)) {
    if (event.type === "response.output_text.delta") text += event.delta;
  }
} else if (api === "chat") {
  text = (await client.chat.completions.stream(request).finalContent()) ?? "";
} else {
  text = (await client.completions.create(request)).choices[0].text;
}
console.log(text);
