// A `Disk` that is a folder of the local machine.
#pragma once

#include <filesystem>
#include <memory>

#include "platform/disk.h"
#include "platform/linux/descriptor.h"
#include "wick/loop.h"

namespace wick {

// Blocks. Creates the folder if it is missing. The disk must outlive its files and stores.
// It keeps `pin`, a descriptor of the folder, and then lists nothing once the path leads to another folder.
Result<std::unique_ptr<Disk>> open_linux_disk(Loop& loop, const std::filesystem::path& folder,
                                              Descriptor pin = {});

}  // namespace wick
