// JSON.parse will not do for a proof. It rounds numbers above 2^53, and of a repeated field it silently keeps the
// last, so a person could read one amount in a file while the verifier checks another.
import { parse, type ValueNode } from "@humanwhocodes/momoa";
import { demand, InvalidProof } from "./invalid.js";

export type Json = string | bigint | boolean | null | Json[] | JsonObject;
export type JsonObject = Map<string, Json>;

/** Parses a JSON object whose numbers are all plain unsigned integers, and in which no field is repeated. */
export function parseObject(saved: string): JsonObject {
  const text = saved.replace(/^\uFEFF/, "");
  let json: Json;
  try {
    JSON.parse(text); // the platform has the last word on the grammar
    json = convert(parse(text, { mode: "json" }).body, text);
  } catch (error) {
    throw error instanceof InvalidProof ? error : new InvalidProof("form", `this cannot be read as JSON: ${error}`);
  }
  demand(json instanceof Map, "form", "this is not a JSON object");
  return json;
}

function convert(node: ValueNode, text: string): Json {
  switch (node.type) {
    case "String":
    case "Boolean":
      return node.value;
    case "Null":
      return null;
    case "Array":
      return node.elements.map((element) => convert(element.value, text));
    case "Object": {
      const object: JsonObject = new Map();
      for (const { name, value } of node.members) {
        const field = name.type === "String" ? name.value : name.name;
        demand(!object.has(field), "form", `the field ${JSON.stringify(field)} is repeated`);
        object.set(field, convert(value, text));
      }
      return object;
    }
    default: {
      const digits = text.slice(node.loc.start.offset, node.loc.end.offset);
      demand(isDecimal(digits), "form", `${digits.slice(0, 40)} is not a plain unsigned integer`);
      return BigInt(digits);
    }
  }
}

/** Reports whether text is an unsigned number in its shortest form, and short enough to be a 64-bit one. */
export function isDecimal(text: string): boolean {
  return /^(0|[1-9][0-9]{0,19})$/.test(text);
}
