// Works out from its contents whether a part of a disk is another server's. 7bee117 wrote no marks, and a
// mark can be damaged. Only proof counts: a part that says nothing either way, or cannot be read, is
// accepted.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>

#include "client/connect/node_config.h"
#include "platform/disk.h"

namespace wick {

struct Foreign {
  std::string part;
  std::string why;  // Such as "belongs to another cluster".
};

// Given the holders that the catalogue lists for each of some volumes' blobs, returns the other server whose
// volumes they must be, or 0.
ServerId owner_by_catalogue(std::span<const std::set<ServerId>> holders, ServerId self);

bool is_part_of_first_release(std::string_view folder);

// It changes nothing on the disk.
std::optional<Foreign> find_foreign_part(Loop& loop, Disk& disk, const NodeConfig& config,
                                         const std::set<std::string, std::less<>>& unmarked);

}  // namespace wick
