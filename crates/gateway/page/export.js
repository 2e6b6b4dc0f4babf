// Saves tables as CSV files. A spreadsheet must take amounts for numbers, and must take nothing that a sender wrote for a formula.

/** @import { Account, Line, Row } from "./answers.js" */

/** @param {string | null | undefined} text */
function cell(text) {
  const isAmount = /^-?\d+(\.\d+)?$/.test(text ?? "");
  const safe = !isAmount && /^\s*[=+\-@]|^[\t\r]/.test(text ?? "") ? `'${text}` : (text ?? "");
  return /[",;\r\n]/.test(safe) ? `"${safe.replaceAll('"', '""')}"` : safe;
}

/** @type {(name: string, rows: (string | null | undefined)[][]) => void} */
function save(name, rows) {
  // Without the byte order mark, Excel does not take the file for UTF-8.
  const file = new Blob(["\ufeff", ...rows.map((row) => `${row.map(cell).join(",")}\r\n`)], {
    type: "text/csv",
  });
  const link = Object.assign(document.createElement("a"), {
    href: URL.createObjectURL(file),
    download: name,
  });
  link.click();
  URL.revokeObjectURL(link.href);
}

/** @type {(name: string, rows: Row[]) => void} */
export const saveRows = (name, rows) =>
  save(`${name}.csv`, [
    "id,kind,time,expires,account,direction,other_account,bic,amount,currency,reference,reason,note".split(
      ",",
    ),
    ...rows.map((row) => [
      ...[row.id, row.kind, row.time, row.expires, row.account, row.is_incoming ? "incoming" : "outgoing"],
      ...[row.other, row.bic, row.amount, row.currency, row.reference, row.reason, row.note],
    ]),
  ]);

/** @type {(name: string, accounts: Account[]) => void} */
export const saveAccounts = (name, accounts) =>
  save(`${name}.csv`, [
    ["account", "currency", "available", "held"],
    ...accounts.map((row) => [row.account, row.currency, row.available, row.held]),
  ]);

/** @type {(name: string, lines: Line[]) => void} */
export const saveLines = (name, lines) =>
  save(`${name}.csv`, [
    "id,time,kind,from,to,reference,amount,change,balance,currency".split(","),
    ...lines.map((it) => [
      it.id,
      it.time,
      it.kind,
      it.from,
      it.to,
      it.reference,
      it.amount,
      it.change,
      it.balance,
      it.currency,
    ]),
  ]);
