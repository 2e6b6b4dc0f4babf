import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { checkTypes, run, SDK, write } from "./support.js";

test("the README's examples have sound types, and pay", () => {
  const examples = [...readFileSync(`${SDK}/README.md`, "utf8").matchAll(/^```js\n(.*?)^```/gms)];
  const file = write("readme.js", examples.map((example) => example[1]).join("\n"));
  checkTypes(file);
  const printed = run(process.execPath, file);
  assert.match(
    printed,
    /^paid at position \d+\n.*resolved:.*closing balance \d+n.*kind: 'accept'.*<Document\/>\n$/s,
  );
});
