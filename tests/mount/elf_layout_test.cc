#include "mount/prefetch/elf_layout.h"

#include <gmock/gmock.h>

#include <random>

#include "platform/linux/read_file.h"

namespace wick::mount {
namespace {

ElfLayout::Read reader_of(const std::string& file) {
  return [&file](ElfLayout::Extent extent) -> Result<Bytes> {
    return Bytes(file.substr(std::min(extent.offset, file.size()), extent.size));
  };
}

TEST(ElfLayout, FindsAProgramsLibrariesAndTheirNames) {
  const std::string shell = read_file(AT_FDCWD, "/bin/sh");
  const auto layout = ElfLayout::read_from(reader_of(shell));
  ASSERT_TRUE(layout);
  EXPECT_THAT(layout->dependencies(reader_of(shell))->libraries, testing::Contains("libc.so.6"));
  const size_t name = shell.find("libc.so.6");
  EXPECT_TRUE(std::ranges::any_of(layout->read_at_start(),
                                  [&](auto each) { return name - each.offset < each.size; }));
}

TEST(ElfLayout, RefusesOtherFilesAndReadsLittleOfDamagedOnes) {
  for (const std::string& file : {std::string(), std::string(9000, 'x'), std::string("\177ELF\2")})
    EXPECT_FALSE(ElfLayout::read_from(reader_of(file)));
  const std::string shell = read_file(AT_FDCWD, "/bin/sh");
  std::mt19937 random(1);
  for (int round = 0; round < 2000; ++round) {
    std::string damaged = shell;
    for (int count = 0; count < 8; ++count) damaged[random() % 1024] = static_cast<char>(random());
    const ElfLayout::Read read = [&](ElfLayout::Extent extent) {
      EXPECT_LE(extent.size, 64 << 10);
      return reader_of(damaged)(extent);
    };
    if (const auto layout = ElfLayout::read_from(read)) std::ignore = layout->dependencies(read);
  }
}

}  // namespace
}  // namespace wick::mount
