// How a receipt writes keys, times and positions in plain sight.
import { demand } from "./invalid.js";

const NANOSECONDS = 1_000_000_000n;

/** A decimal below 2^64, and a UUID otherwise. */
export function keyText(key: bigint): string {
  if (key < 1n << 64n) {
    return key.toString();
  }
  const digits = key.toString(16).padStart(32, "0");
  return digits.replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}

/** RFC 3339 in UTC, with no trailing zeros after the seconds. */
export function timeText(unixNanoseconds: bigint): string {
  const seconds = new Date(Number(unixNanoseconds / NANOSECONDS) * 1000).toISOString().slice(0, 19);
  const fraction = (unixNanoseconds % NANOSECONDS).toString().padStart(9, "0").replace(/0+$/, "");
  return fraction === "" ? `${seconds}Z` : `${seconds}.${fraction}Z`;
}

/**
 * No log comes near 2^53 positions. A rejected entry can still name a higher one, in `hold` or `returns`, and then
 * it is better to refuse its receipt than to report a rounded number as proved.
 */
export function positionNumber(position: bigint): number {
  demand(position <= Number.MAX_SAFE_INTEGER, "form", `position ${position} is too large for a JavaScript number`);
  return Number(position);
}

// A gateway takes several spellings of a key, an account, an amount and a time. Each of these gives the one that
// a receipt uses, and leaves text that it does not understand as it is.

export function normalKey(key: string): string {
  if (/^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$/i.test(key)) {
    return keyText(BigInt(`0x${key.replaceAll("-", "")}`));
  }
  return /^[0-9]+$/.test(key) ? keyText(BigInt(key)) : key;
}

export function withoutLeadingZeros(text: string): string {
  return text.replace(/\b0+(?=[0-9])/g, "");
}

export function normalTime(time: string): string {
  const [, seconds, fraction = "", zone] = /^(.{19})(?:\.([0-9]{1,9}))?(Z|[+-].{5})$/.exec(time) ?? [];
  const milliseconds = seconds === undefined ? NaN : Date.parse(seconds + zone);
  if (Number.isNaN(milliseconds)) {
    return time;
  }
  return timeText(BigInt(milliseconds) * 1_000_000n + BigInt(fraction.padEnd(9, "0")));
}
