"""A client that takes a snapshot of a tree while it moves and saves files there, and later reads it."""

import threading
import uuid

from doors import Python
from record import Event, Failed, Recorder, Steps

PARTS = ["0", "1", "2"]  # They are on the second level, and so mostly in different groups.
MOST_CHANGES = 60


def snapshots(log: Recorder, writer: Python, reader: Python) -> Steps:
    def change(folder: str, number: int) -> None:
        """Each change leaves a state that no other does."""
        if number % 2 == 1:
            writer.rename(*(f"{folder}/{hero % 3}/hero{hero}" for hero in (number - 1, number + 1)))
        else:
            writer.save(f"{folder}/{number % 3}/count", str(number).encode())

    def picture(top: str) -> dict[str, str]:
        return {f"{part}/{entry.name}": reader.get(f"{top}/{part}/{entry.name}")[0].decode()
                for part in PARTS for entry in reader.do(list, reader.list(f"{top}/{part}"))}

    def take_one(folder: str, event: Event) -> None:
        for part in PARTS:
            writer.mkdir(f"{folder}/{part}", parents=True)
        writer.save(f"{folder}/0/hero0", b"hero")
        done, failures, is_taken = [0], [], threading.Event()

        def keep_changing() -> None:
            try:
                while done[0] < MOST_CHANGES and not is_taken.is_set():
                    change(folder, done[0] + 1)
                    done[0] += 1
            except Failed as failure:
                failures.append(failure)

        change(folder, 1)
        done[0] = 1
        (changing := threading.Thread(target=keep_changing)).start()
        try:
            earliest = done[0]
            event["is_taking"] = True
            reader.create_snapshot(folder, "then")
            event["is_taking"] = False
            latest = done[0] + 1
        finally:
            is_taken.set()
            changing.join()
        if failures:
            raise failures[0]
        for part in PARTS:
            writer.remove_tree(f"{folder}/{part}")
        writer.forget(folder, recursive=True)
        event.update(shown=picture(f"{folder}/.snapshots/then"), earliest=earliest, latest=latest)

    def tidy(folder: str, may_come_late: bool) -> None:
        """If the snapshot is in the way, it is the failure to remove that which needs an excuse."""
        refusal = None
        try:
            writer.remove_snapshot(folder, "then")
        except Failed as failure:
            refusal = failure if may_come_late or failure.args[0] != "not_found" else None
        try:
            writer.remove_tree(folder)
        except Failed as failure:
            raise refusal if refusal and "has snapshots" in failure.args[1] else failure

    while True:
        with log.call("snapshot") as event:
            take_one(folder := f"/{uuid.uuid4().hex}", event)
        with log.call("tidy"):
            tidy(folder, may_come_late=event["outcome"] == "unknown" and event.get("is_taking", False))
        yield 60
