// The notation of docs/reference/formats.md. A Format reads a value from JSON, refusing all but one way to write it, and
// gives the bytes that are hashed.
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { demand } from "./invalid.js";
import { isDecimal, type Json } from "./json.js";

export interface Format<T> {
  /** `at` names the value in errors. `json` is undefined if the field is left out. */
  read(json: Json | undefined, at: string): T;
  encode(value: T): Uint8Array;
}

export type Value<F> = F extends Format<infer T> ? T : never;

/** Binary fields stay in lower-case hexadecimal, so that === compares them. */
export type Hex = string;

export function join(parts: Uint8Array[]): Uint8Array {
  const whole = new Uint8Array(parts.reduce((length, part) => length + part.length, 0));
  let offset = 0;
  for (const part of parts) {
    whole.set(part, offset);
    offset += part.length;
  }
  return whole;
}

/** H(tag, data). */
export function digest(tag: string, ...data: (Uint8Array | Hex)[]): Hex {
  const parts = data.map((part) => (typeof part === "string" ? hexToBytes(part) : part));
  return bytesToHex(sha256(join([utf8ToBytes(`tidewater/1/${tag}\0`), ...parts])));
}

function bigEndian(value: bigint | number, width: number): Uint8Array {
  return hexToBytes(value.toString(16).padStart(2 * width, "0"));
}

function wide(width: number): Format<bigint> {
  return {
    read(json, at) {
      const fits = typeof json === "bigint" && json < 1n << BigInt(8 * width);
      demand(fits, "form", `${at} must be a number of ${8 * width} bits`);
      return json;
    },
    encode: (value) => bigEndian(value, width),
  };
}

function narrow(width: 1 | 2 | 4): Format<number> {
  const format = wide(width);
  return { read: (json, at) => Number(format.read(json, at)), encode: (value) => bigEndian(value, width) };
}

/** Eight bytes that JSON has as a decimal string. */
function quoted(bits: bigint): Format<bigint> {
  return {
    read(json, at) {
      const fits = typeof json === "string" && isDecimal(json) && BigInt(json) < 1n << bits;
      demand(fits, "form", `${at} must be a decimal string below 2^${bits}`);
      return BigInt(json);
    },
    encode: (value) => bigEndian(value, 8),
  };
}

export const u8 = narrow(1);
export const u16 = narrow(2);
export const u32 = narrow(4);
export const u64 = wide(8);
export const quotedU64 = quoted(64n);
/** No amount or time in genesis or in a receipt is negative. */
export const quotedI64 = quoted(63n);

export const bool: Format<boolean> = {
  read(json, at) {
    demand(typeof json === "boolean", "form", `${at} must be true or false`);
    return json;
  },
  encode: (value) => Uint8Array.of(Number(value)),
};

function withLength(data: Uint8Array): Uint8Array {
  return join([u32.encode(data.length), data]);
}

export const text: Format<string> = {
  read(json, at) {
    demand(typeof json === "string", "form", `${at} must be a string`);
    return json;
  },
  encode: (value) => withLength(utf8ToBytes(value)),
};

export const bytes: Format<Hex> = {
  read(json, at) {
    const isHex = typeof json === "string" && json.length % 2 === 0 && !/[^0-9a-f]/.test(json);
    demand(isHex, "form", `${at} must be lower-case hexadecimal`);
    return json;
  },
  encode: (value) => withLength(hexToBytes(value)),
};

export function fixed(length: number): Format<Hex> {
  return {
    read(json, at) {
      const value = bytes.read(json, at);
      demand(value.length === 2 * length, "form", `${at} must have ${length} bytes`);
      return value;
    },
    encode: (value) => hexToBytes(value),
  };
}

export const hash = fixed(32);

export const account: Format<string> = {
  read(json, at) {
    const value = text.read(json, at);
    const [processor = "", index = "", ...rest] = value.split(":");
    const wellFormed = isDecimal(processor) && isDecimal(index) && rest.length === 0;
    const fits = Number(processor) < 2 ** 16 && Number(index) < 2 ** 32;
    demand(wellFormed && fits, "form", `${at} must be processor:index`);
    return value;
  },
  encode(value) {
    const [processor, index] = value.split(":");
    return join([u16.encode(Number(processor)), u32.encode(Number(index))]);
  },
};

/** One byte, which JSON gives by name. */
export function named<Name extends string>(names: readonly Name[]): Format<Name> {
  return {
    read(json, at) {
      const name = names.find((candidate) => candidate === json);
      demand(name !== undefined, "form", `${at} must be one of ${names.join(", ")}`);
      return name;
    },
    encode: (value) => u8.encode(names.indexOf(value)),
  };
}

export function list<T>(element: Format<T>): Format<T[]> {
  return {
    read(json, at) {
      demand(Array.isArray(json), "form", `${at} must be a list`);
      return json.map((item, i) => element.read(item, `${at}[${i}]`));
    },
    encode: (values) => join([u32.encode(values.length), ...values.map((value) => element.encode(value))]),
  };
}

/** A field that JSON leaves out exactly if it is `empty`. */
export function unlessEmpty<T>(format: Format<T>, empty: string | 0n | false | []): Format<T> {
  return {
    read(json, at) {
      const isEmpty = json === empty || (Array.isArray(json) && json.length === 0);
      demand(!isEmpty, "form", `${at} must be left out when it is empty`);
      return format.read(json === undefined ? empty : json, at);
    },
    encode: format.encode,
  };
}

/** A field that has no bytes either if it is `empty`, and otherwise follows its tag. */
export function tagged<T extends number | unknown[]>(tag: number, format: Format<T>, empty: 0n | []): Format<T> {
  return {
    read: unlessEmpty(format, empty).read,
    encode(value) {
      const isEmpty = Array.isArray(value) ? value.length === 0 : value === 0;
      return join(isEmpty ? [] : [u8.encode(tag), format.encode(value)]);
    },
  };
}

/** The same for a structure, which JSON leaves out if it is absent. */
export function taggedOption<T>(tag: number, format: Format<T>): Format<T | undefined> {
  return {
    read: option(format).read,
    encode: (value) => join(value === undefined ? [] : [u8.encode(tag), format.encode(value)]),
  };
}

export function option<T>(format: Format<T>): Format<T | undefined> {
  return {
    read: (json, at) => (json === undefined ? undefined : format.read(json, at)),
    encode: (value) => (value === undefined ? bool.encode(false) : join([bool.encode(true), format.encode(value)])),
  };
}

export function sparse<T>(element: Format<T>): Format<T[]> {
  const elements = list(element);
  return {
    read: unlessEmpty(elements, []).read,
    encode: (values) => option(elements).encode(values.length === 0 ? undefined : values),
  };
}

type Fields = Record<string, Format<unknown>>;

/** The fields are encoded in the order in which they are written here. JSON may have no others. */
export function struct<F extends Fields>(fields: F): Format<{ [Name in keyof F]: Value<F[Name]> }> {
  const entries = Object.entries(fields);
  return {
    read(json, at) {
      demand(json instanceof Map, "form", `${at} must be an object`);
      for (const name of json.keys()) {
        demand(Object.hasOwn(fields, name), "form", `${at} may have no field ${JSON.stringify(name)}`);
      }
      const values = entries.map(([name, format]) => [name, format.read(json.get(name), `${at}.${name}`)]);
      return Object.fromEntries(values);
    },
    encode: (value) => join(entries.map(([name, format]) => format.encode(value[name]))),
  };
}
