import { KeyUnusable } from "./errors.js";
import { openKey, type SigningKey } from "./keys.js";
import { compute } from "./native.js";

/** Which network to talk to. */
export type Profile = {
  /** Validators' client APIs, as `https://host:port`. The first is preferred: name your own bank's. */
  endpoints: readonly string[];
  /** A checkpoint's digest, from a source that you trust. Trust starts there, and a trust file must agree. */
  digest?: string | null;
  /** Where trust is kept across restarts. The highest position verified is kept beside it. */
  trustFile?: string | null;
  /** The credential, which signs a token for each endpoint. A plain token goes to the first one only. */
  token?: string | null;
  /** PEM certificates to accept, in place of the system's. */
  caFile?: string | null;
  /** Whether to use the endpoints that the ledger lists too. The default is true. */
  followCommittee?: boolean;
  /** With `key`, who pays. A `Client` uses neither. */
  client?: number | null;
  /** A file, or a `pkcs11:` URI. */
  key?: string | null;
};

/** Reads an `epochal.toml`, such as the one that `epochal localnet` writes. The result holds the credential, so do not log it. */
export function readProfile(path: string): Profile {
  return compute({ readProfile: path });
}

/** Opens the profile's key, as `openKey` does. */
export async function openProfileKey(profile: Profile, secret?: string): Promise<SigningKey> {
  if (!profile.key) throw new KeyUnusable("the profile names no `key`");
  return openKey(profile.key, secret);
}
