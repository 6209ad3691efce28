"""Makes random changes below the working directory, and prints what each one gave."""

import errno
import os
import random
import stat
import sys
import time


def describe(top):
    lines = []
    for name in sorted(os.listdir(top)):
        path = os.path.join(top, name)
        info = os.lstat(path)
        # In Wick a new version of a file changes its directory's time too.
        set_time = info.st_mtime if info.st_mtime < 1e6 and not stat.S_ISDIR(info.st_mode) else "recent"
        lines.append(f"{path} {info.st_mode:o} {set_time}")
        if stat.S_ISDIR(info.st_mode):
            lines += describe(path)
        elif stat.S_ISLNK(info.st_mode):
            lines.append(os.readlink(path))
        else:
            with open(path) as file:
                lines.append(file.read())
    return lines


def write(path, flags, text):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_NOFOLLOW | flags, 0o644)
    os.write(descriptor, text.encode())
    os.close(descriptor)


def main(seed, steps):
    chance = random.Random(seed)

    def path():
        return "/".join([*chance.choices("ab", k=chance.randrange(3)), chance.choice("abcde")])

    for step in range(steps):
        one, other, mode = path(), path(), chance.choice([0o700, 0o755])
        name, action = chance.choice([
            ("create", lambda: write(one, os.O_EXCL, str(step))),
            ("create", lambda: write(one, os.O_EXCL, str(step))),
            ("replace", lambda: write(one, os.O_TRUNC, str(step))),
            ("append", lambda: write(one, os.O_APPEND, str(step))),
            ("mkdir", lambda: os.mkdir(one)),
            ("mkdir", lambda: os.mkdir(one)),
            ("symlink", lambda: os.symlink(f"nowhere{step}", one)),
            ("rename", lambda: os.rename(one, other)),
            ("rename", lambda: os.rename(one, other)),
            ("unlink", lambda: os.unlink(one)),
            ("unlink", lambda: os.unlink(one)),
            ("rmdir", lambda: os.rmdir(one)),
            ("chmod", lambda: os.chmod(one, mode)),
            ("utime", lambda: os.utime(one, (step, step), follow_symlinks=False)),
            ("look", lambda: describe(".")),
            ("pause", lambda: time.sleep(0.3 if step % 40 == 0 else 0)),
        ])
        try:
            result = action()
        except OSError as error:
            result = errno.errorcode[error.errno]
        # It is printed only at the end, since output has what is behind the job committed.
        yield f"{step} {name} {one} {other}: {result}"


if __name__ == "__main__":
    os.umask(0o022)
    print("\n".join(main(int(sys.argv[1]), int(sys.argv[2]))))
