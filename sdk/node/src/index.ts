// The package's public names.

export type * from "./answers.js";
export { Client, type FollowOptions, type PeriodOptions, type StatementOptions } from "./client.js";
export type { CallOptions } from "./connection.js";
export * from "./errors.js";
export { type ExternalKey, openKey, SecretKey, type SigningKey } from "./keys.js";
export { Outbox } from "./outbox.js";
export { openProfileKey, type Profile, readProfile } from "./profile.js";
export type * from "./protocol.js";
export { Receipt } from "./receipt.js";
export { SignedRequest } from "./request.js";
export { DecryptionKey, type Sealing, seal } from "./sealing.js";
export { type Identity, Signer, type SignOptions } from "./signer.js";
export * from "./values.js";
