/** A failed call. */
export class VireoError extends Error {
  override readonly name = "VireoError";

  /**
   * @param code Stable, such as `key_conflict`.
   * @param detail Names the cause.
   */
  constructor(
    readonly code: string,
    readonly detail: string,
  ) {
    super(detail);
  }
}
