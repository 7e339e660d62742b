// Runs `tidewater dev` for the tests.
import { execFile, spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

const program = fileURLToPath(new URL("../../build/tidewater", import.meta.url));

export const run = promisify(execFile);

interface GatewayProcess {
  pid: number;
  command: [string, ...string[]];
  url: string;
  token: string;
}

interface Processes {
  validators: { status_url: string }[];
  gateways: GatewayProcess[];
  authority: GatewayProcess;
}

export class Network {
  /** The network is in .tidewater here, as it is for someone who follows the README. */
  readonly home = mkdtempSync(join(tmpdir(), "tidewater-typescript-"));
  private readonly children: ChildProcess[] = [];

  async start(): Promise<void> {
    const shape = "--committees 2 --committee-size 4 --processors 2 --accounts 100 --epoch 3s".split(" ");
    const dev = spawn(program, ["dev", ...shape], { cwd: this.home, stdio: ["ignore", "ignore", "inherit"] });
    this.children.push(dev);
    while (!existsSync(this.path("dev.json"))) {
      if (dev.exitCode !== null || dev.signalCode !== null) {
        throw new Error("the network did not start");
      }
      await sleep(50);
    }
  }

  async stop(): Promise<void> {
    for (const child of this.children.reverse()) {
      if (child.kill()) {
        await once(child, "exit");
      }
    }
    rmSync(this.home, { recursive: true });
  }

  path(name: string): string {
    return join(this.home, ".tidewater", name);
  }

  get genesis(): string {
    return readFileSync(this.path("genesis.json"), "utf8");
  }

  get processes(): Processes {
    return JSON.parse(readFileSync(this.path("dev.json"), "utf8"));
  }

  gateway(processor: number): GatewayProcess {
    return this.processes.gateways[processor]!;
  }

  /** Kills the gateway that `dev` started, and starts another in its place. */
  async crashGateway(processor: number): Promise<void> {
    const { pid, command } = this.gateway(processor);
    process.kill(pid, "SIGKILL");
    while (isAlive(pid)) {
      await sleep(20);
    }
    this.children.push(spawn(command[0], command.slice(1), { cwd: this.home, stdio: "ignore" }));
  }

  tidewater(...words: string[]): Promise<{ stdout: string }> {
    return run(program, words, { cwd: this.home });
  }
}

function isAlive(pid: number): boolean {
  try {
    return process.kill(pid, 0);
  } catch {
    return false;
  }
}
