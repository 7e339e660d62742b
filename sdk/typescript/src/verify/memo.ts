/** How an encrypted memo begins, and how many bytes longer it is than its text. */
const MARK = "f7544d01";
const OVERHEAD = 64;

/** Reports whether a logged memo can be the encryption of a text. Without a key, only the length tells. */
export function mayEncrypt(logged: string | undefined, text: string | undefined): boolean {
  return !!logged && !!text && logged.startsWith(MARK) && logged.length === text.length + 2 * OVERHEAD;
}
