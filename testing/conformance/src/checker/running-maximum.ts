/** The highest value seen before any given time. Values must be added in time order. */
export class RunningMaximum {
  private readonly increases: { time: number; value: number }[] = [];

  addValue(time: number, value: number): void {
    if (value > this.getValueBefore(Infinity)) this.increases.push({ time, value });
  }

  getValueBefore(time: number): number {
    return this.increases.findLast((increase) => increase.time < time)?.value ?? 0;
  }
}
