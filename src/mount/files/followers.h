// Lets a program that has a log open follow it as other machines add to it.
//
// `tail -F` opens the name again, but keeps its old descriptor if `st_ino` is the same. So the old inode
// grows into the new version, provided that this leaves every byte that it had as it was. Otherwise the
// program has two different files, and the newer gets another `st_ino` on this mount.
//
// A lock's taker must read a log in its saved order, and a follower must never see lines move. So a log's
// readers have inodes apart from its writers', which grow in the saved order whenever Linux asks their size.
#pragma once

#include "mount/files/core.h"

namespace wick::mount {

// For a file whose size Linux asks for: gives a log the lines that it lacks, if it can. Blocks.
void catch_up(Core& core, Inode& log);
// Whether its readers were given lines that could not be saved, and another machine's have since come first.
inline bool has_lost_place(const Inode& file) { return file.emptied && file.handles > 0; }
// The inode that the thread should read instead of this one, if any. Blocks.
InodeRef inode_for_follower(Core& core, pid_t thread, Inode& opened);
// For a file that has been opened to write. Its readers on other inodes follow this draft.
void adopt_followers(Core& core, Inode& log);
// For each change of a draft, before Linux is answered. Readers that were sent to inodes of their own must
// see at once any change but an append. Blocks.
void tell_followers(Core& core, Inode& log);
// The same for a draft that has moved to another machine's version.
void tell_mirrors(Core& core, Inode& log);
// Gives the inode's readers what this version has added to its end, if that is all it has done. Blocks.
void give_new_lines(Core& core, const InodeRef& older, const Entry& newer);
// The inode that takes a change of mode or time which is made through this one.
InodeRef owner_of_attributes(const InodeRef& inode);
// For a file that the thread is opening to read. Blocks.
void let_follow(Core& core, pid_t thread, Inode& opened);

}  // namespace wick::mount
