// Accepts every open incoming hold through a gateway. It can be killed and run again at any moment.
//
// Usage: GATEWAY_URL=… GATEWAY_TOKEN=… npm start

import { setTimeout as sleep } from "node:timers/promises";
import createClient from "openapi-fetch";
import type { components, paths } from "./gateway.js";

type Order = components["schemas"]["Order"];

const client = createClient<paths>({
  baseUrl: process.env.GATEWAY_URL,
  headers: { Authorization: `Bearer ${process.env.GATEWAY_TOKEN}` },
});

/** Repeats the call until the order has an outcome. Silence, 202 and 5xx are none, and the key makes repeating safe. */
async function accept(hold: string): Promise<Order> {
  const params = { path: { hold }, header: { "Idempotency-Key": `accept-${hold}` } };
  for (;;) {
    const answer = await client.POST("/v1/holds/{hold}/accept", { params, body: {} }).catch(() => undefined);
    if (answer === undefined || answer.response.status === 202 || answer.response.status >= 500) {
      await sleep(1000);
    } else if (answer.data !== undefined) {
      return answer.data;
    } else if ("status" in answer.error) {
      return answer.error;
    } else {
      throw new Error(answer.error.message);
    }
  }
}

const { data, error } = await client.GET("/v1/holds");
if (data === undefined) {
  throw new Error(error.message);
}
for (const { direction, hold, amount, currency, details } of data.holds) {
  if (direction === "incoming" && hold !== undefined) {
    const order = await accept(hold);
    console.log(`${amount} ${currency} for ${details ?? "no stated purpose"}: ${order.refusal ?? order.status}`);
  }
}
