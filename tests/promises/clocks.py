"""Puts the records of several machines on one clock, without trusting any machine's time of day.

Each machine keeps asking the others what their monotonic clocks read. The answer was true at some moment
between the question and its arrival, and clocks drift apart no faster than DRIFT. So a moment on another
machine has an earliest and a latest time here. A call is stretched to those bounds, which can hide a breach
but never make one.
"""

import bisect
import socket
import struct
import threading
import time
from pathlib import Path

from record import Event, Recorder, load, now

PORT = 7446
DRIFT = 200e-6
TIMES = struct.Struct("dd")  # When it was asked, and what the other clock read; 0 in the question.


def keep_comparing(folder: Path, name: str, others: list[str]) -> None:
    log = Recorder(folder, "clocks")
    log.note("machine", machine=name)
    names = {socket.gethostbyname(other): other for other in others}
    udp = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    udp.bind((name, PORT))

    def ask() -> None:
        while True:
            for address in names:
                udp.sendto(TIMES.pack(now(), 0), (address, PORT))
            time.sleep(0.2)

    def listen() -> None:
        while True:
            packet, sender = udp.recvfrom(TIMES.size)
            asked, read = TIMES.unpack(packet)
            if read:
                log.note("clock", machine=names[sender[0]], start=asked, read=read)
            else:
                udp.sendto(TIMES.pack(asked, now()), sender)

    for work in (ask, listen):
        threading.Thread(target=work, daemon=True).start()


class OtherClock:
    """For each reading of it, the least and the most that our clock can have been ahead."""

    def __init__(self, comparisons: list[Event]) -> None:
        comparisons = sorted(comparisons, key=lambda event: event["read"])
        self.readings = [event["read"] for event in comparisons]
        self.leads = [(event["start"] - event["read"], event["end"] - event["read"]) for event in comparisons]
        count = len(comparisons)
        # A quick exchange also narrows its slow neighbours.
        for at in [*range(count), *reversed(range(count))]:
            self.leads[at] = self.lead(self.readings[at], range(max(at - 1, 0), min(at + 2, count)))

    def lead(self, moment: float, witnesses: range) -> tuple[float, float]:
        slack = {at: DRIFT * abs(moment - self.readings[at]) for at in witnesses}
        least = max(self.leads[at][0] - slack[at] for at in witnesses)
        most = min(self.leads[at][1] + slack[at] for at in witnesses)
        if least > most:
            raise RuntimeError(f"two machines' clocks drifted faster than {DRIFT} at {moment}")
        return least, most

    def bounds(self, moment: float) -> tuple[float, float]:
        at = bisect.bisect(self.readings, moment)
        least, most = self.lead(moment, range(max(at - 1, 0), min(at + 1, len(self.readings))))
        return moment + least, moment + most

    def stretched(self, event: Event) -> Event:
        times = {"end": self.bounds(event["end"])[1]}
        if "start" in event:
            times["start"] = self.bounds(event["start"])[0]
        return {**event, **times}


def merged(here: Path, others: list[Path]) -> list[Event]:
    """All the events, by the clock of the machine that recorded `here`. Its own calls keep their times."""
    events = load(here)
    comparisons = [event for event in events if event["op"] == "clock"]
    for other in others:
        name = load(other, "clocks")[0]["machine"]
        clock = OtherClock([event for event in comparisons if event["machine"] == name])
        events += map(clock.stretched, load(other))
    return events
