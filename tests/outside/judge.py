"""Holds the system's claims to the clients' records. Ids are those of promise-list.md. It imports nothing
of Headrace."""

import itertools
import json
import signal
from collections import Counter, defaultdict

AFTER = 2
FATAL_DEATHS = 3
CRASH_REASONS = ("lost", "link_lost")
FOR_TRAINING = ("used", "buffer_full", "too_old", "skipped", "non_finite", "fatal", "rolled_back")
EARLY = "; it died after a resume, before it met a feeder"  # a known fault, and so listed last


def load(directory):
    record = {"lives": {}, "claims": {}}
    for path in sorted(directory.iterdir()):
        if path.suffix == ".json":
            record["claims"][path.stem] = json.loads(path.read_text())
        else:
            starts = 0
            for event in (
                json.loads(line) for line in path.read_text().splitlines(keepends=True) if line.endswith("\n")
            ):
                starts += event["e"] == "start"  # a process may make one Trainer after another
                record["lives"].setdefault(path.name + "+" * (starts - 1), []).append(event)
    record["mix"] = record["claims"].pop("mix")
    return record


class Judge:
    def __init__(self, record):
        self.mix, self.lives, self.claims = record["mix"], record["lives"], record["claims"]
        self.found, self.checked, self.figures = defaultdict(list), Counter(), {}
        self.final, self.tolerance = self.claims["final"], 0.02 if self.mix["bf16"] else 1e-4
        self.gradients = {e["c"]: {**e, "life": life} for life, e in self.events("gradient")}
        self.outcomes = {e["c"]: e for _, e in self.events("outcome")}
        self.starts = dict(self.events("start", "trainer"))
        self.ids = {life: e["id"] for life, e in self.starts.items()}
        self.held = {}  # each version as it was first seen
        for _, e in sorted(
            self.events("version"), key=lambda each: (each[1]["how"] != "update", each[1]["t"])
        ):
            self.held.setdefault(e["v"], e)
        self.puts = {
            (e["rank"], e["inc"], e["step"], e["kind"], e["first"]): {**e, "life": life}
            for life, e in self.events("put")
            if e["n"]
        }
        self.listed, self.ends = {}, []
        # The gradients that the final model contains.
        self.tally = dict(self.final["export"].get("tally", []))
        self.blows = [e for _, e in self.events("signal") if e["signal"][:6] != "SIGUSR" and e["nodes"]] + [
            e for _, e in self.events("cut")
        ]
        self.blows += [e for _, e in self.events("mended")]

    def events(self, name, of=""):
        return [
            (life, e)
            for life, events in self.lives.items()
            if life.startswith(of)
            for e in events
            if e["e"] == name
        ]

    def check(self, promise, holds, what):
        self.checked[promise] += 1
        if not holds:
            self.found[promise].append(what() if callable(what) else what)
        return holds

    def reported(self):
        for life, e in self.events("wrong"):
            self.check(e["promise"], False, f"{life}: {e['what']}")
        kinds = Counter(s[3] for g in self.gradients.values() for s in g["samples"])
        self.checked.update(
            I1=kinds["rows"],
            I2=kinds["mesh"],
            I3=kinds["mesh"],
            I4=kinds["parts"],
            I5=len(self.gradients),
            B4=len(self.puts),
            B2=len(self.puts),
        )
        self.checked.update(e["promise"] for _, e in self.events("refused"))
        self.checked.update(
            Q1=1,
            Q2=1,
            R1=len(self.events("healed")),
            R5=len(self.events("closed", "cluster")),
            R7=len(self.events("resuming")),
        )
        self.checked.update(
            G9=len(self.events("settled")), C4=len(self.events("settled")), Q10=int(self.mix["calm"])
        )
        self.checked.update(
            R2=sum(
                e["name"] in ("kill_for_long", "pause_for_long", "cut_stagers")
                for _, e in self.events("fault")
            )
        )
        ends = [
            (e["t"], r)
            for _, e in self.events("ending")
            for r in [min([x["t"] for _, x in self.events("resuming") if x["t"] > e["t"]], default=1e99)]
        ]
        raised, born = self.events("raised"), {e["life"]: e["t"] for _, e in self.events("spawn")}
        running = [e["t"] for _, e in self.events("status") if e["live"] and e["phase"] == "running"]
        opened = lambda end: min([t for t in running if t > end], default=end)  # noqa: E731
        for _, e in self.events("exit"):
            errors = [x for life, x in raised if life.rstrip("+") == e["life"]]
            # A trainer takes a while to exit.
            said, moment = [x["what"] for x in errors], errors[0]["t"] if errors else e["t"]
            # One that slept through a close may learn of it until the run is open again, which is after its
            # keepers start.
            ending = any(
                began <= moment <= (opened(end) if born.get(e["life"], end) < end else end)
                for began, end in ends
            )
            dying = any(x["e"] == "dying" for x in self.lives.get(e["life"], []))
            excused = (
                (e["struck"] and not said)
                or dying
                or e["code"] in (-signal.SIGUSR1, -signal.SIGUSR2)
                or (ending and said and "closed" in said[0])
            )
            excused = excused or (
                e["code"] > 0
                and any(0 < e["t"] - x["began"] < x["seconds"] for _, x in self.events("may refuse"))
            )
            self.check(
                "R6" if ending else "R4",
                e["code"] == 0 or excused,
                f"{e['life']} exited with {e['code']} {said or e.get('last', '')}",
            )
            if (
                e["code"] == 0
                and not e["life"].startswith("rank")
                and not (e["struck"] and e["life"].startswith("trainer"))
            ):
                self.check("R6", ending, f"{e['life']} exited with 0 although the run had not been ended")
        # The interpreter may take its time to exit, but `close` may not, unless another fault holds it up.
        for _, e in self.events("slow to leave"):
            last = [events for life, events in self.lives.items() if life.rstrip("+") == e["life"]][-1:]
            self.check(
                "C12",
                all(any(x["e"] == "closed" and x["t"] < e["t"] for x in events) for events in last)
                or any(e["began"] < blow["t"] < e["t"] for blow in self.blows),
                f"{e['life']} had not closed 15 s after it was told to leave",
            )
        for _, e in self.events("repaired"):
            self.check("L8", e["done"], f"{e['file']} was not fetched again within 75 s")
        self.ends = ends
        for _, e in self.events("no status"):
            self.check("L1", e["known"], f"status raised {e['what']}")
        gauges = [(name, *both) for _, e in self.events("gauges") for name, both in e["gauges"].items()]
        self.figures |= {"sockets": max(g[1] for g in gauges), "memory_mb": max(g[2] for g in gauges)}
        self.check(
            "Q4",
            self.figures["sockets"] <= 32 + 16 * (self.mix["stagers"] + self.mix["feeders"] + 3) ** 0.5,
            f"{max(gauges, key=lambda g: g[1])} sockets",
        )
        self.check("Q3", self.figures["memory_mb"] <= 700, f"{max(gauges, key=lambda g: g[2])} MB")

    def blocking(self):
        freezes, worst = defaultdict(list), 0
        for _, e in self.events("signal"):
            for life in e["lives"]:
                if e["signal"] == "SIGSTOP":
                    freezes[life].append([e["began"], 1e99])
                for freeze in freezes[life] if e["signal"] == "SIGCONT" else []:
                    freeze[1] = min(freeze[1], e["t"])
        for life, e in self.events("step"):
            frozen = sum(
                max(0, min(end, b) - max(began, a)) for began, end, _ in e["spent"] for a, b in freezes[life]
            )
            blocked = sum(end - began - waited for began, end, waited in e["spent"]) - frozen
            worst = max(worst, blocked)
            self.check("B1", blocked <= 0.5, f"{life} was blocked for {blocked:.3f} s in step {e['step']}")
        self.figures["worst_block_ms"] = round(worst * 1000)
        times, gaps = sorted(e["t"] for e in self.held.values()), []
        for _, e in self.events("short pause"):
            inside = [e["t"] - 2, *(t for t in times if e["t"] - 2 < t < e["t"]), e["t"]]
            calm = sum(e["t"] - 3 < t < e["t"] - 2 for t in times) >= 3 and not any(
                e["t"] - 8 < b["t"] < e["t"] - 2.3 for b in self.blows
            )
            if e["others"] and calm and not self.mix["light"]:
                gaps.append([e["names"][0], round(max(b - a for a, b in itertools.pairwise(inside)), 2)])
                self.check(
                    "R3",
                    gaps[-1][1] < 1.5,
                    f"a 2 s pause of {e['names']} held the others up for {gaps[-1][1]} s",
                )
        self.figures["pauses"] = gaps

    def versions(self):
        loads = {(trainer, v) for trainer, what, v in self.final.get("events", []) if what == "loaded"}
        mains, where = Counter(), defaultdict(set)
        for life in self.ids:
            before, committed, loaded, start = None, -1, [], self.starts[life]
            for e in self.lives[life]:
                if e["e"] == "outcome" and e["status"] == "applied":
                    self.check(
                        "G5",
                        e["holds"] >= e["v"],
                        f"{life} held {e['holds']} after its gradient went into {e['v']}",
                    )
                    if loaded and "events" in self.final and e["v"] <= self.final["committed"]:
                        self.check(
                            "V3",
                            (self.ids[life], loaded[-1]) in loads or loaded[-1] == 0,
                            f"{life}'s load of {loaded[-1]} is not on record",
                        )
                    loaded = []
                if e["e"] in ("interrupted", "wrong version") and before:
                    before = {**before, "v": -1}  # its call of on_version may have been cut off
                if e["e"] != "version":
                    continue
                v, first = e["v"], self.held[e["v"]]
                self.check(
                    "V1",
                    e["bits"] == first["bits"],
                    f"version {v} is {first['bits']} and on {life} {e['bits']}",
                )
                # A scheduler with other settings takes over at the next update.
                if e["how"] == "update" or start["rate"] == 0.01:
                    self.check(
                        "V1",
                        len(set(e["steps"])) == 1,
                        f"{life}'s scheduler and optimizer have the counts {e['steps']} at {v}",
                    )
                self.checked["V9"] += start["style"] == "ahead"
                if self.mix["ema"]:
                    self.check("V13", e["ema"] == first["ema"], f"version {v} has another average on {life}")
                self.check(
                    "C3",
                    e["committed"] >= committed,
                    f"{life} saw the commit go from {committed} to {e['committed']}",
                )
                committed = e["committed"]
                if e["how"] == "update":
                    mains[v] += e["main"]
                    if self.mix.get("retune"):
                        self.check(
                            "C10",
                            abs(e["rate"] * (1 + e["steps"][0] / 100) / start["rate"] - 1) < 1e-6,
                            f"{life} asked for the rate {start['rate']}, and has {e['rate']} after "
                            f"{e['steps']} steps, at {v}",
                        )
                    if (
                        before
                        and before["v"] >= 0
                        and self.check(
                            "V2", v == before["v"] + 1, f"{life} went from {before['v']} to {v} by an update"
                        )
                    ):
                        self.check(
                            "V5",
                            set(e["steps"]) == {before["steps"][0] + 1},
                            f"{life}: step counts {before['steps']} became {e['steps']} at {v}",
                        )
                        moved = sum(share * (c % 7) for c, share in e["mean"])
                        self.check(
                            "V10",
                            abs(e["drift"] - before["drift"] - moved) < 0.01 + 7 * self.tolerance,
                            f"version {v} moved the buffer by {e['drift'] - before['drift']}, not {moved}",
                        )
                else:
                    self.check(
                        "V2",
                        not before or v >= before["v"],
                        f"{life} went back from {before and before['v']} to {v}",
                    )
                    loaded.append(v)
                before = e
        self.check(
            "G13",
            max(mains.values(), default=0) <= 1,
            f"versions with two main trainers: {[v for v, n in mains.items() if n > 1][:5]}",
        )
        self.listed = {v["version"]: v for v in self.final.get("versions", [])}
        # A restore repeats a mean.
        self.made = {
            v: e
            for v, e in self.held.items()
            if e["mean"]
            and (self.listed[v]["restores"] is None if v in self.listed else e["how"] == "update")
        }
        for v, e in self.made.items():
            self.check(
                "G2",
                e["uneven"] <= (0.005 if self.mix["bf16"] else 1e-6),
                f"version {v}'s mean differs by {e['uneven']} between slices",
            )
            if not self.check(
                "G7",
                all(c in self.gradients for c, _ in e["mean"]),
                f"version {v} has what nobody stepped: {e['mean']}",
            ):
                continue
            members = [self.gradients[c] for c, _ in e["mean"]]
            total = sum(len(g["samples"]) for g in members)
            for (c, share), g in zip(e["mean"], members, strict=False):
                where[c].add(v)
                self.check(
                    "G3",
                    abs(share - len(g["samples"]) / total) <= self.tolerance,
                    f"gradient {c} has {share} of version {v}, with {len(g['samples'])} of {total} samples",
                )
                self.check(
                    "V6",
                    g["base"] == v - 1,
                    f"gradient {c} of {g['life']} was computed at {g['base']} and is in {v}",
                )
            if claim := self.listed.get(v):
                ours = sorted((self.ids[g["life"]], len(g["samples"])) for g in members)
                numbers = {
                    (self.ids[g["life"]], self.outcomes[g["c"]]["number"])
                    for g in members
                    if g["c"] in self.outcomes
                }
                self.check(
                    "G6",
                    ours == sorted((x[0], x[2]) for x in claim["contributions"])
                    and numbers <= {(x[0], x[1]) for x in claim["contributions"]},
                    f"version {v} has {ours}, and the ledger {claim['contributions']}",
                )
                loss, metric = (
                    sum(len(g["samples"]) * of(g["c"]) for g in members) / total
                    for of in (lambda c: c % 50 / 10, lambda c: c % 11)
                )
                for said in [{"loss": claim["loss"], **claim["metrics"]}] + [e["metrics"]] * (
                    e["how"] == "update"
                ):
                    self.check(
                        "G12",
                        abs(said.get("loss", 99) - loss) + abs(said.get("m", 99) - metric) < 0.01,
                        f"version {v} has {said}, not {loss} and {metric}",
                    )
        self.where = {c: min(versions) for c, versions in where.items()}
        for c, g in self.gradients.items():
            outcome, versions = self.outcomes.get(c), where.get(c, set())
            self.check(
                "G1",
                len(versions) <= 1 and self.tally.get(c, 0) < 1.02,
                f"gradient {c} is in versions {versions}, and {self.tally.get(c)} times in the model",
            )
            if g["odd"]:
                self.check(
                    "V7" if g["odd"] == "spoilt" else "G8",
                    not versions and c not in self.tally,
                    f"the {g['odd']} gradient {c} is in {versions}",
                )
            if outcome and outcome["status"] == "applied":
                self.check(
                    "G4",
                    versions == {outcome["v"]} or (not versions and outcome["v"] not in self.made),
                    f"gradient {c} was called applied in {outcome['v']}, and is in {versions}",
                )
            elif outcome:
                self.check(
                    "G4",
                    not versions and c not in self.tally,
                    f"gradient {c} of {g['life']} was called {outcome['status']}, and is in {versions}",
                )
            self.checked["G11"] += self.starts[g["life"]]["style"] in ("fetch", "loader")
        self.survives = {v: all(c in self.tally for c, _ in e["mean"]) for v, e in self.held.items()}
        if "error" in self.final["export"]:
            return
        self.check(
            "G2",
            self.final["export"]["uneven"] < 0.01 and set(self.tally) <= set(self.gradients),
            "the final model has part of a gradient, or one that nobody stepped",
        )
        for v, e in self.made.items():
            counted = [self.tally.get(c, 0) / share for c, share in e["mean"]]
            self.check(
                "G1",
                all(abs(n - self.survives[v]) < 0.02 for n in counted),
                f"the final model has version {v}'s gradients {counted} times",
            )
        if self.final.get("closed"):
            self.check(
                "V4",
                sorted(self.listed) == list(range(min(self.listed), max(self.listed) + 1))
                and set(self.held) - {0} <= set(self.listed),
                "the ledger's versions have a gap, or lack one that was held",
            )
            for v in set(self.made) & set(self.listed):
                self.check(
                    "V12",
                    self.listed[v]["survives"] == self.survives[v],
                    f"the ledger says survives={self.listed[v]['survives']} of version {v}",
                )
            last = max(self.held)
            self.check(
                "C8",
                self.survives[last]
                or self.listed[max(self.listed)]["restores"] is not None
                or self.died_after(self.held[last]["t"]),
                f"the run closed without version {last}",
            )
            self.needless_restores()
            self.last_models()

    def died_after(self, moment):
        return any(e["t"] > moment - 1 for e in self.blows)

    def needless_restores(self):
        """A trainer that held an undone version, and was neither disturbed nor spoilt before it loaded the
        restore."""
        for life in self.ids:
            node = next(e["node"] for _, e in self.events("spawn") if e["life"] == life.rstrip("+"))
            moves = [e for e in self.lives[life] if e["e"] == "version"]
            for a, b in itertools.pairwise(moves):
                restores = [
                    self.listed[v]["time"]
                    for v in range(a["v"] + 1, b["v"] + 1)
                    if self.listed.get(v, {}).get("restores") is not None
                ]
                if restores and a is moves[0] and a["t"] > restores[0]:
                    # A joiner that was still blank when the restore was decided, and then got a snapshot that
                    # was on its way.
                    continue
                if restores and any(
                    e["e"] == "interrupted" and self.listed[a["v"] + 1]["time"] < e["t"] < restores[0]
                    for e in self.lives[life]
                ):
                    # Ctrl-C came with the next update due, and a replica that is left half updated is
                    # reloaded.
                    continue
                if b["how"] == "load" and not self.survives[a["v"]] and restores:
                    hit = any(
                        a["t"] - 8 < e["t"] < b["t"]
                        and (
                            life.rstrip("+") in e.get("lives", [life.rstrip("+")])
                            or any(x.startswith("stager") for x in e["lives"])
                        )
                        and node in e["nodes"]
                        for e in self.blows
                    )
                    odd = any(
                        a["t"] - 8 < e["t"] < b["t"] and life.rstrip("+") in e["lives"]
                        for _, e in self.events("signal")
                    )
                    self.check(
                        "V11",
                        hit or odd or self.is_busy_past_a_stop(life, restores[0]),
                        f"{life} held version {a['v']}, undisturbed, yet that was undone by {b['v']}",
                    )
        self.checked["V11"] += sum(v["restores"] is not None for v in self.listed.values()) - 1

    def is_busy_past_a_stop(self, life, restored_at):
        """`stop --patience-s` undoes what only a busy trainer holds, once its deadline has passed.

        The trainer must have been told to validate, and have done nothing from the deadline to the restore.
        """
        name = life.rstrip("+")
        orders = [e for _, e in self.events("order") if e["what"] == "validate" and name in e["lives"]]
        for _, stop in self.events("stop asked"):
            deadline = stop["t"] + stop["patience_s"]
            if (
                deadline <= restored_at
                and not any(stop["t"] < e["t"] < restored_at for _, e in self.events("resuming"))
                and any(e["t"] < deadline < e["t"] + e["seconds"] for e in orders)
                and not any(deadline < e["t"] < restored_at for e in self.lives[life])
            ):
                return True
        return False

    def shelters(self):
        """Trainers that were only busy, or that left in good order, lose nothing that they held."""
        for _, shelter in self.events("sheltered"):
            self.checked[shelter["promise"]] += 1
            for v, claim in self.listed.items():
                if claim["restores"] is None or not shelter["began"] < claim["time"] < shelter["t"]:
                    continue
                before = [
                    e
                    for life, events in self.lives.items()
                    if life.rstrip("+") in shelter["lives"]
                    for e in events
                    if e["t"] < claim["time"]
                ]
                held = max((e["v"] for e in before if e["e"] == "version"), default=-1)
                spoilt = any(
                    (e["e"] == "interrupted" or e.get("odd") == "spoilt") and e["t"] > shelter["began"]
                    for e in before
                )
                kept = (
                    claim["restores"] in (held, self.listed.get(held, {}).get("restores"))
                    or held < claim["restores"]
                )
                self.check(
                    shelter["promise"],
                    kept or spoilt,
                    f"{shelter['why']}: version {v} went back to {claim['restores']}, though {held} was held",
                )

    def last_models(self):
        """A loop that ends with no error has the state at which the run closed."""
        for life, e in self.events("drained"):
            last = max((v for v, claim in self.listed.items() if claim["time"] < e["t"]), default=-1)
            if self.starts[life]["style"] not in ("fetch", "loader") and e["v"] >= 0:
                self.check(
                    "C13",
                    e["v"] in (last, self.listed[last]["restores"]),
                    f"{life}'s loop ended at version {e['v']}, and the run at {last}",
                )

    def commits(self):
        shown = [
            (e["t"], e["committed"])
            for name in ("version", "status")
            for _, e in self.events(name)
            if (e["committed"] or 0) > 0
        ]
        shown += [
            (claim["t"], claim["export"]["v"]) for claim in self.claims.values() if "v" in claim["export"]
        ]
        for v in {v for _, v in shown} if self.tally else []:
            self.check(
                "C1",
                v <= self.final["export"]["v"] and self.survives.get(v, True),
                f"version {v} was shown as committed, and the final model lacks it",
            )
        live = [e["committed"] for _, e in self.events("status") if e["live"]]
        self.check(
            "C3",
            live == sorted(live),
            lambda: (
                "status showed the commit going back: "
                f"{[(a, b) for a, b in itertools.pairwise(live) if b < a][:3]}"
            ),
        )
        order = [v for v, _, _ in self.final.get("commits", [])]
        self.check("C3", order == sorted(order), f"the ledger's commits go back: {order}")
        for v, claim in self.listed.items():
            if claim["restores"] is not None and v in self.held and claim["restores"] in self.held:
                latest = max([seen for t, seen in shown if t < claim["time"]], default=0)
                self.check(
                    "C5",
                    self.held[v]["bits"] == self.held[claim["restores"]]["bits"]
                    and claim["restores"] >= latest,
                    f"version {v} restores {claim['restores']}, with {latest} committed, as "
                    f"{self.held[v]['bits']}",
                )
        for name, claim in self.claims.items():
            export, latest = claim["export"], max([seen for t, seen in shown if t < claim["t"]], default=0)
            if (
                self.check(
                    "C7",
                    "error" not in export or not latest or name.startswith("paused"),
                    f"{name}: export failed: {export.get('error')}",
                )
                and "v" in export
            ):
                self.check(
                    "C7",
                    export["v"] >= latest,
                    f"{name}: export gave version {export['v']}, after {latest} had been shown as committed",
                )
                self.check(
                    "C7",
                    export["bits"] == self.held.get(export["v"], export)["bits"]
                    and len(set(export["steps"])) == 1,
                    f"{name}: the export of {export['v']} has other bits than the trainers had",
                )

    def delivered(self):
        """What trainers got, against what ranks put."""
        self.owner = {
            (*key[:4], put["first"] + i): put for key, put in self.puts.items() for i in range(put["n"])
        }
        self.dropped = {
            (*key[:4], put["first"] + i): reason
            for key, put in self.puts.items()
            for reason, indices in put["dropped"].items()
            for i in indices
        }
        self.numbers = {life: e["rank"] for life, e in self.events("start", "rank")}
        self.begun = {
            (self.numbers[life], e["salt"], e["step"], e["kind"]) for life, e in self.events("putting")
        }
        salts = {(put["rank"], put["inc"], put["salt"]) for put in self.puts.values()}
        self.check(
            "F10",
            len(salts) == len({s[:2] for s in salts}) == len({s[2] for s in salts}),
            "lives and incarnations do not go one to one",
        )
        for put in self.puts.values():
            covered = sorted(put["kept"] + [i for indices in put["dropped"].values() for i in indices])
            self.check(
                "D1",
                covered == list(range(put["n"]))
                and put["says"] == [put["first"], put["n"], len(put["kept"])]
                and put["rank"] == self.numbers[put["life"]],
                lambda put=put: f"a wrong receipt: {put}",
            )
            if put["kind"] != "rows":
                self.check(
                    "D10",
                    not (put["kept"] and {"deadline", "ring_full"} & set(put["dropped"])),
                    lambda put=put: f"part of a whole array was copied: {put}",
                )
        self.scored = {tuple(s[:5]) for _, e in self.events("score") for s in e["samples"]}
        for batch in [*self.gradients.values(), *(e for _, e in self.events("score"))]:
            for *key, _, salt, member, chance in batch["samples"]:
                key = tuple(key)
                self.check(
                    "I1",
                    self.owner[key]["salt"] == salt
                    if key in self.owner
                    else (key[0], salt, key[2], key[3]) in self.begun,
                    f"nobody put {key} with these bytes",
                )
                self.check(
                    "D4", key not in self.dropped, f"{key} was dropped by its receipt, and reached a trainer"
                )
                self.check(
                    "Q6",
                    0 < chance <= 1 and (chance == 1 or not (self.mix["calm"] and self.mix["light"])),
                    f"{key} has the chance {chance}",
                )
                if self.mix["members"]:
                    self.check("E1", member == key[0] // 2, f"{key} is said to be of member {member}")
        self.used, self.chance, times = {}, {}, Counter()
        for c in sorted(
            set(self.where) | set(self.tally) & set(self.gradients), key=lambda c: self.gradients[c]["base"]
        ):
            g = self.gradients[c]
            for *key, fresh, _, _, chance in g["samples"]:
                key = tuple(key)
                times[key] += fresh
                self.check(
                    "F5",
                    times[key] <= 1 or not fresh,
                    f"{key} was fresh in two applied gradients, the second {c} at {g['base']}",
                )
                if c in self.tally and fresh:
                    self.used[key], self.chance[key] = g["base"] + 1, chance
                elif c in self.tally:
                    self.check(
                        "F6",
                        self.used.get(key, 1e99) <= g["base"],
                        f"{key} was replayed into version {g['base'] + 1}, and no earlier one that survives "
                        "has it",
                    )

    def fates(self, name, claim):
        if name.startswith("paused"):  # a reader may refuse, but what it says must be true
            return {
                (*lot[:4], i): fate
                for lot, parts in claim.get("fates", [])
                for fate, indices in parts
                for i in indices
            }
        if not self.check(
            "F9", "error" not in claim, f"{name}: reading the ledger raised {claim.get('error')}"
        ):
            return {}
        code, text = claim["audit"]
        self.check("L1", not code, f"{name}: the audit failed: {text.splitlines()[-6:]}")
        exits = {e["life"].split(".")[0]: e["code"] for _, e in self.events("exit") if e["t"] < claim["t"]}
        # Its scrubber may not have come round yet.
        damaged = [f"keeper-{self.mix['bad_disk']}"] * bool(self.events("repaired"))
        for keeper, finds in claim.get("alone", {}).items():
            if exits[keeper] == 0 and keeper not in damaged:
                self.check(
                    "C11",
                    finds == [True, claim["committed"], True],
                    f"{name}: {keeper} exited with 0 from a run that closed at {claim['committed']}, and "
                    f"its directory alone gives {finds}",
                )
        self.check("L4", not claim["differs"], f"{name}: {claim['differs'][:2]}")
        fates = {}
        for lot, parts in claim["fates"]:
            for fate, indices in parts:
                for i in indices:
                    self.check("F4", (*lot[:4], i) not in fates, f"{name}: {lot} {i} has two fates")
                    fates[(*lot[:4], i)] = fate
        if (
            name.startswith("crashed")
            and "tally" in claim["export"]
            and claim["export"]["v"] == claim["committed"]
        ):
            saved = {
                tuple(s[:5])
                for c, _ in claim["export"]["tally"]
                for s in self.gradients[c]["samples"]
                if s[5]
            }
            said = {key for key, fate in fates.items() if fate[0] == "used"}
            self.check(
                "F9",
                said <= saved and not any(fates[key][0] != "used" for key in saved & set(fates)),
                f"{name}: {len(said)} samples are called used, and the checkpoint has {len(saved)}",
            )
        if name.startswith("crashed") or claim["closed"]:
            self.complete(name, claim, fates)
        return fates

    def complete(self, name, claim, fates):
        """Of a run that is down: whatever had been put by then is known, counted, or in an open range."""
        staged = {
            (self.numbers[life], *put)
            for life, e in self.events("staged")
            if e["t"] < claim["t"]
            for put in e["puts"]
        }
        incarnations = {tuple(life[:2]) for life in claim["endings"]} | {key[:2] for key in fates}
        ended = min(
            [
                *[
                    e["t"]
                    for _, e in self.events("closed", "cluster")
                    if claim["closed"] and e["t"] < claim["t"]
                ][-1:],
                claim["t"],
            ]
        )
        for key, put in self.puts.items():
            rank, inc, step = key[:3]
            if put["t"] > claim["t"] or (
                put["t"] > ended - 1 and (rank, inc) not in incarnations and name != "final"
            ):
                continue
            ranged = any(
                r == rank and ((i == inc and step >= s) or (i == 0 and (rank, inc) not in incarnations))
                for r, i, s in claim["open"]
            )
            counted = any(u[:2] == [rank, inc] and u[2] <= step <= u[3] for u in claim["unrecorded"])
            known = [fates.get((*key[:4], put["first"] + i), ["open"])[0] != "open" for i in range(put["n"])]
            died = self.lives[put["life"]][-1]["e"] == "dying" and "twin" not in put["life"]
            early = EARLY * (died and (rank, inc) not in incarnations)
            self.check(
                "D2",
                all(known) or ranged or counted,
                f"{name}: {put['life']} put {key}, which is neither in the ledger nor in an open "
                f"range{early}",
            )
            if key in staged:
                self.check(
                    "F1",
                    all(known[i] for i in put["kept"]),
                    f"{name}: {key} was marked staged, and the ledger has no fate for it",
                )
        left = Counter(fate[0] for fate in fates.values() if fate[0] in ("in_flight", "unaccounted"))
        self.check("F4", not left, f"{name}: the run is down, and has {dict(left)}")

    def died_with(self):
        """For each sample, how many trainers were killed or failed while they held it, fresh."""
        struck = {e["life"] for _, e in self.events("exit") if e["code"]}
        deaths = Counter()
        for life in self.starts:
            if life.rstrip("+") not in struck or f"{life}+" in self.lives:
                continue
            held = set()
            for e in self.lives[life]:
                if e["e"] == "took":
                    held |= set(map(tuple, e["samples"]))
                elif e["e"] == "outcome" or (e["e"] == "gradient" and e["odd"] == "skip"):
                    held -= {tuple(s[:5]) for s in self.gradients[e["c"]]["samples"]}
                elif e["e"] in ("interrupted", "closed"):
                    held = set()
            deaths.update(held)
        return deaths

    def ledger(self):
        read = {name: self.fates(name, claim) for name, claim in self.claims.items()}
        fates, claim = read["final"], self.final
        if not fates or not claim["closed"] or not self.tally:
            return
        for name in [name for name in read if name.startswith("closed") and self.claims[name].get("closed")]:
            for key, fate in read[name].items():
                self.check(
                    "F8",
                    fate[0] == "open" or fates.get(key, [])[:2] == fate[:2],
                    f"{key} was {fate} at the close, and {fates.get(key)} after a resume",
                )
        for name in [name for name in read if name.startswith("paused")]:
            false = [key for key, fate in read[name].items() if fate[1] == "rolled_back" and key in self.used]
            self.check(
                "F9",
                not false,
                f"{name}: {len(false)} samples were called rolled back, and are in the final model",
            )
        rough = [e["t"] for _, e in self.events("ending") if e["stop"]] + [
            e["t"] for _, e in self.events("fault") if "closing" in e["name"]
        ]
        stopped = max(
            [end + 15 for began, end in self.ends if any(began <= t <= end for t in rough)], default=0
        )
        odd, undone, died_with = defaultdict(set), set(), self.died_with()
        for c, g in self.gradients.items():
            for s in g["samples"]:
                odd[tuple(s[:5])].add(g["odd"])
                if (
                    s[5]
                    and c not in self.tally
                    and self.outcomes.get(c, {"status": "applied"})["status"] == "applied"
                ):
                    undone.add(tuple(s[:5]))
        for life, e in self.events("interrupted", "rank"):
            known = [
                (self.numbers[life], e["inc"], e["step"], e["kind"], e["first"] + i) in fates
                for i in range(e["n"])
            ]
            self.check(
                "B5", all(known) or not any(known), f"{life}'s interrupted put {e} is in the ledger in part"
            )
        for key in self.used:
            self.check(
                "F2",
                fates.get(key, [None])[0] == "used",
                f"{key} is in the final model, and the ledger says {fates.get(key)}",
            )
        self.fates_of, self.by_step, reasons = fates, (by_step := defaultdict(list)), Counter()
        for put in self.puts.values():
            by_step[put["rank"], put["inc"], put["step"], put["kind"]].append(put)
        cramped = {
            put["rank"] for put in self.puts.values() if {"deadline", "ring_full"} & set(put["dropped"])
        }
        self.held_steps = {(key[0], key[2]) for key, fate in fates.items() if fate[0] == "held_out"} | {
            (key[0], key[2]) for key in self.scored
        }
        for key, (state, reason, version, process) in fates.items():
            reasons[reason or state] += 1
            put = self.owner.get(key)
            self.check(
                "D3",
                put or any((key[0], key[2], key[3]) == (b[0], b[2], b[3]) for b in self.begun),
                f"nobody put {key}",
            )
            self.check(
                "F4",
                state in ("used", "dropped", "held_out", "open"),
                f"{key} ends as {state}, with {process}",
            )
            if key in self.dropped and state != "open":
                self.check(
                    "D4",
                    reason == self.dropped[key],
                    f"{key} is {self.dropped[key]} in its receipt, and {state} {reason} in the ledger",
                )
            elif state == "used":
                if self.check(
                    "F2",
                    key in self.used,
                    f"{key} is called used in {version}, and is not in the final model",
                ):
                    self.check(
                        "F3",
                        version == self.used[key] or (version is None and self.mix["shrink"]),
                        f"{key} was used in {self.used[key]}, not {version}",
                    )
            elif reason in CRASH_REASONS:
                node = (process or "").split(" ")[0].split("-")[-1]
                self.check(
                    "F7",
                    (process or reason == "link_lost")
                    and any(
                        (not put or e["t"] > put["t"] - 6)
                        and (reason == "link_lost" or node in [*e["nodes"], "unknown"])
                        for e in self.blows
                    ),
                    f"{key} is {reason} with {process}, which nothing had hit",
                )
            elif reason in ("no_target", "target_dropped", "held_out_overlap") and put:
                steps = [key[2] + AFTER * k for k in range(1, (self.mix["targets"] or 1) + 1)]
                later = [
                    next((p for p in by_step[key[0], key[1], step, key[3]] if p["box"] == put["box"]), None)
                    for step in steps
                ]
                true = {
                    "no_target": None in later,
                    "target_dropped": any(
                        p and not p["kept"] and (key[0] in cramped or "run_ended" in p["dropped"])
                        for p in later
                    )
                    or (None in later and (self.mix["interrupts"] or key[0] in cramped)),
                    "held_out_overlap": self.mix["held_out"],  # `held_out` asks more of it
                }
                self.check(
                    "D6",
                    key[3] != "rows" and true[reason],
                    f"{key} is dropped as {reason}, though its targets were put: "
                    f"{[p and p['dropped'] for p in later]}",
                )
            elif state == "dropped":
                true = {
                    "skipped": "skip" in odd[key],
                    "non_finite": "nan" in odd[key],
                    "rolled_back": key in undone,
                    "run_ended": not put or put["t"] < stopped,
                    "buffer_full": True,
                    "too_old": "max_age_s" in self.mix["settings"].get("drops", {}),
                    "keep_rate": not put,
                    "fatal": died_with[key] >= FATAL_DEATHS,
                }
                self.check(
                    "D5",
                    true.get(reason, not put),
                    f"{key} is dropped as {reason} ({version}, {process}), which did not happen",
                )
        self.figures["fates"] = dict(reasons)
        totals, unrecorded = claim["totals"], sum(u[4] for u in claim["unrecorded"])
        ours = {
            "used": reasons["used"],
            "held_out": reasons["held_out"],
            "dropped": Counter(f[1] for f in fates.values() if f[0] == "dropped")
            + Counter(ring_full=unrecorded),
        }
        for said in (totals, claim["status"]):
            self.check(
                "L3",
                all(said[k] == ours[k] for k in ("used", "held_out"))
                and +Counter(said["dropped"]) == ours["dropped"]
                and said["offered"] == len(fates) + unrecorded,
                f"the totals are {said}, and the fates come to {ours} of {len(fates) + unrecorded}",
            )
        self.checked["L5"] += self.mix["compaction"]
        if self.mix["calm"]:
            self.check(
                "D7",
                not self.mix["light"]
                or not set(reasons) - {"used", "held_out", "no_target", "held_out_overlap"},
                f"a light load ended as {dict(reasons)}",
            )
            self.check(
                "D8",
                not [r for r in claim["open"] if r[0] in self.numbers.values()],
                f"open ranges with no fault: {claim['open'][:5]}",
            )
        settled = max([e["t"] for _, e in self.events("settled")], default=None)
        if settled and not self.mix["members"] and not self.mix["stop"] and not self.mix["closing_fault"]:
            ranks = {
                key[0]
                for key, fate in fates.items()
                if key in self.owner and self.owner[key]["t"] > settled and fate[0] in ("used", "held_out")
            }
            self.check(
                "R8", len(ranks) == self.mix["ranks"], f"after the faults only ranks {ranks} were trained on"
            )
        self.endings(claim, fates)

    def endings(self, claim, fates):
        said, last = {(rank, inc): how for rank, inc, how in claim["endings"]}, {}
        closed = {life for life, _ in self.events("closed", "rank")}
        for put in sorted(self.puts.values(), key=lambda put: put["t"]):
            last[put["life"]] = put["rank"], put["inc"]
        for (rank, inc), life in {
            (put["rank"], put["inc"]): put["life"] for put in self.puts.values()
        }.items():
            true = "rewound" if last[life] != (rank, inc) else "finished" if life in closed else "died"
            self.check(
                "L6",
                said.get((rank, inc), true) == true,
                f"{life} {true}, and the ledger says {said.get((rank, inc))}",
            )
        all_well = all(life in closed for life in {rank: life for life, (rank, _) in last.items()}.values())
        if all_well or [e for _, e in self.events("ending")][-1]["stop"]:
            self.checked["L7"] += 1
            self.figures["succeeded"] = claim["succeeded"]
            self.check(
                "L7",
                claim["succeeded"] or not all_well or self.mix["closing_fault"],
                "every rank finished and gradients were applied, yet succeeded is not true",
            )
        counts = defaultdict(Counter)
        for key, fate in fates.items():
            counts[key[0] // 2].update([fate[0], "offered"])
        for member, state, *numbers in claim["members"]:
            self.check(
                "E3",
                numbers == [counts[member][k] for k in ("offered", "used", "held_out", "dropped")]
                or claim["unrecorded"],
                f"member {member} has {numbers}, and its fates {counts[member]}",
            )
            lives = {rank: life for life, (rank, _) in last.items() if rank // 2 == member}
            self.check(
                "E3",
                state != "finished"
                or (
                    len(lives) == 2
                    and all(
                        any(life in closed for life, (r, _) in last.items() if r == rank) for rank in lives
                    )
                ),
                f"member {member} is called finished",
            )

    def held_out(self):
        if not self.mix["held_out"] or not hasattr(self, "held_steps"):
            return
        # A stretch is long enough for a pair, so pairs are kept apart as windows are.
        span = range(0, AFTER * (self.mix["targets"] or 1) + 1, AFTER)
        trained = {tuple(s[:4]) for g in self.gradients.values() for s in g["samples"]}
        windows = {(key[0], key[2] + k) for key in self.scored if key[3] != "rows" for k in span}
        size = 2 if self.mix["members"] else self.mix["ranks"]  # a simulation's ranks share halos
        held = {(rank // size, step) for rank, step in self.held_steps}
        for rank, _, step, kind in trained:
            self.check(
                "H1",
                (rank // size, step) not in held,
                f"rank {rank}'s step {step} is held out, and its {kind} were in a gradient",
            )
            self.checked["H2"] += 1
            if kind != "rows":
                self.check(
                    "H3",
                    not any((rank, step + k) in self.held_steps or (rank, step + k) in windows for k in span),
                    f"rank {rank}'s window from {step} was trained on, and has a held-out step",
                )
            if self.mix["members"]:
                self.check(
                    "E2",
                    rank // 2 not in self.mix["settings"]["training"]["held_out_members"],
                    f"held-out member {rank // 2} was in a gradient",
                )
        sides = {(key[0], key[2]) for key in trained}, self.held_steps
        for rank, step in {
            (k[0], k[2]) for k, fate in self.fates_of.items() if fate[1] == "held_out_overlap"
        }:
            self.check(
                "D6",
                not any(all((rank, step + k) in side for k in span) for side in sides),
                f"rank {rank}'s window from {step} is dropped as held_out_overlap, but is all on one side",
            )
        scores = defaultdict(list)
        for _, e in self.events("score"):
            scores[e["v"]].append((len(e["samples"]), e["loss"]))
        for v, loss, samples, _ in self.final["scores"]:
            given = scores[v][:10]
            subsets = (
                [s for at, s in enumerate(given) if mask >> at & 1] for mask in range(1, 1 << len(given))
            )
            self.check(
                "H4",
                any(
                    sum(n for n, _ in some) == samples
                    and abs(sum(n * x for n, x in some) / samples - loss) < 1e-4
                    for some in subsets
                ),
                f"version {v}'s held-out loss is {loss} on {samples}, from {given}",
            )
        steps = {(put["rank"], put["step"]) for put in self.puts.values()}
        if len(steps) > 1500 and not self.mix["members"]:
            # A step that was shed whole before it reached a stager shows neither side.
            shown = self.held_steps | {
                (key[0], key[2])
                for key, (state, reason, _, process) in self.fates_of.items()
                if (reason or state) in FOR_TRAINING
                or (reason == "lost" and (process or "").startswith("t"))  # with a stager
            }
            self.figures["held_out_share"] = round(share := len(self.held_steps) / max(1, len(shown)), 3)
            self.check(
                "H5",
                0.07 < share < 0.3,
                f"{len(self.held_steps)} were held out, of the {len(shown)} steps that reached a stager",
            )

    def fairness(self):
        """Among the puts that the keep rate thinned, the first half of a put is kept as often as the
        second."""
        halves = Counter()
        for put in self.puts.values():
            if set(put["dropped"]) == {"keep_rate"}:
                halves.update(2 * i + 1 < put["n"] for i in put["kept"] if 2 * i + 1 != put["n"])
        if sum(halves.values()) > 500:
            self.check(
                "D9",
                abs(halves[True] - halves[False]) < 6 * sum(halves.values()) ** 0.5,
                f"kept {dict(halves)} of the puts' two halves",
            )
        if not self.mix["calm"] or self.mix["light"] or not hasattr(self, "fates_of"):
            return
        # The first seconds are known to be over-represented.
        begin = min(put["t"] for put in self.puts.values()) + 10
        weights, offered, used, estimate = (
            self.mix["settings"].get("drops", {}).get("rank_weights", {}),
            Counter(),
            Counter(),
            Counter(),
        )
        for key, put in self.owner.items():
            if (
                put["t"] > begin
                and (key[0], key[2]) not in self.held_steps
                and self.fates_of[key][1] not in ("no_target", "held_out_overlap")
                and self.whole_window(put)
            ):
                offered.update(
                    {group: weights.get(str(key[0]), 1) for group in ("all", key[0], key[3])} | {"put": 1}
                )
                used.update(("all", key[0], key[3]) * (key in self.used))
                estimate["sum"] += 1 / self.chance[key] if key in self.used else 0
        shares = {
            str(group): round(used[group] / offered[group] / (used["all"] / offered["all"]), 3)
            for group in used
        }
        self.figures["bias"] = shares | {"chance": round(estimate["sum"] / offered["put"], 3)}
        self.check(
            "D9" if weights else "Q5",
            all(abs(share - 1) < 0.12 for share in shares.values()),
            f"used, relative to the policy, by rank and kind: {shares}",
        )
        self.check(
            "Q6",
            abs(estimate["sum"] / offered["put"] - 1) < 0.1,
            f"the sum of 1 / chance is {estimate['sum']:.0f}, of {offered['put']} that were put",
        )
        whole = Counter(key[0] for key in self.used)
        for life in self.ids:
            ranks = [
                s[0]
                for g in self.gradients.values()
                if g["life"] == life and g["t"] > begin
                for s in g["samples"]
                if s[5]
            ]
            for window in (Counter(ranks[at : at + 1000]) for at in range(0, len(ranks) - 999, 1000)):
                distance = sum(abs(window[rank] / 1000 - whole[rank] / len(self.used)) for rank in whole) / 2
                self.check(
                    "Q5",
                    distance < 0.15,
                    f"1,000 fresh samples of {life} came from the ranks as {dict(window)}, and all as "
                    f"{dict(whole)}",
                )

    def whole_window(self, put):
        later = [
            self.by_step[put["rank"], put["inc"], put["step"] + AFTER * k, put["kind"]]
            for k in range(1, (self.mix["targets"] or 1) + 1)
        ]
        held = self.mix["targets"] and any(
            (put["rank"], put["step"] + AFTER * k) in self.held_steps for k in range(self.mix["targets"] + 1)
        )
        return put["kind"] == "rows" or (
            not held and all(any(p["box"] == put["box"] for p in puts) for puts in later)
        )


def judge(record):
    j = Judge(record)
    for part in (
        j.reported,
        j.blocking,
        j.versions,
        j.shelters,
        j.commits,
        j.delivered,
        j.ledger,
        j.held_out,
        j.fairness,
    ):
        try:
            part()
        except Exception as error:
            if not j.found:  # else the records of a run that went wrong may just make no sense
                raise
            j.figures.setdefault("not_judged", []).append(f"{part.__name__}: {error!r}")
    j.figures |= {
        "versions": len(j.held),
        "gradients": len(j.gradients),
        "restores": sum(v["restores"] is not None for v in j.listed.values()) - 1,
    }
    return {
        "seed": j.mix["seed"],
        "disks": [e["how"] for _, e in j.events("disk")],
        "faults": dict(Counter(e["name"] for _, e in j.events("fault"))),
        "figures": j.figures,
        "checked": " ".join(sorted(promise for promise, n in j.checked.items() if n)),
        "violations": {
            promise: {"count": len(found), "first": sorted(found, key=lambda what: what.endswith(EARLY))[:3]}
            for promise, found in sorted(j.found.items())
        },
    }
