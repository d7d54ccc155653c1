// Answers each key on the standard input from a mirror, with one line of JSON.
//
//   npm ci && npm run build
//   node build/main.js HOST:PORT[,HOST:PORT] PREFIX...
//
// TIDEMARK_TLS_CA, TIDEMARK_TLS_CERT and TIDEMARK_TLS_KEY name the files of a cluster with TLS.
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { type ChannelCredentials, credentials } from "@grpc/grpc-js";
import { Mirror } from "./mirror.js";

function loadCredentials(): ChannelCredentials {
  const paths = [process.env.TIDEMARK_TLS_CA, process.env.TIDEMARK_TLS_KEY, process.env.TIDEMARK_TLS_CERT];
  const [ca, key, certificate] = paths.map((path) => (path ? readFileSync(path) : null));
  return paths.some(Boolean) ? credentials.createSsl(ca, key, certificate) : credentials.createInsecure();
}

function formatAnswer(mirror: Mirror, key: string): string {
  try {
    const { value, version, cursor, isStale } = mirror.readKey(key);
    return JSON.stringify({ value: value?.toString(), version: `${version}`, cursor: `${cursor}`, stale: isStale });
  } catch (error) {
    return JSON.stringify({ error: String(error) });
  }
}

const [endpoints, ...prefixes] = process.argv.slice(2);
if (prefixes.length === 0) {
  console.error("usage: node build/main.js HOST:PORT[,HOST:PORT] PREFIX...");
  process.exit(2);
}
const mirror = new Mirror(endpoints.split(","), loadCredentials(), prefixes);
for await (const key of createInterface({ input: process.stdin })) {
  console.log(formatAnswer(mirror, key));
}
await mirror.closeMirror();
