// Programs that Wick was not tuned on. They say how it does on a studio's own, so do not profile them.
#include <fmt/format.h>

#include "tools/bench/studio/kinds.h"
#include "wick/bytes.h"

namespace wick::bench {
namespace {

constexpr size_t kAssets = 12;

// The names of some of the show's assets, of which a few are far more popular than the rest.
std::vector<std::string> choose_assets(fmt::format_string<size_t&> name, size_t count, Random& random) {
  std::vector<std::string> names;
  for (size_t index : Zipf(kAssets).choose_distinct(count, random)) names.push_back(fmt::format(name, index));
  return names;
}

Recipe make_assets(fmt::format_string<size_t&> name, const auto& make) {
  Recipe recipe;
  for (size_t index = 0; index < kAssets; ++index) recipe.files.push_back({fmt::format(name, index), make()});
  return recipe;
}

// Two seconds of noise, in Sun's format: 16 bits, 48 kHz and one channel.
std::string make_sound(Random& random) {
  std::vector<uint8_t> samples(192'000);
  random.fill(samples);
  constexpr char kHeader[] = ".snd\0\0\0\x1c\xff\xff\xff\xff\0\0\0\3\0\0\xbb\x80\0\0\0\1\0\0\0";
  return std::string(kHeader, sizeof(kHeader)).append(view_of(samples));
}

Recipe make_stems(Random& random) {
  return make_assets("stems/stem{}.au", [&] { return make_sound(random); });
}

void plan_sox(PlannedJob& job, const Setting& setting) {
  const auto stems = choose_assets("stems/stem{}.au", 2, setting.random);
  add_fresh(job, setting.work + ".au", make_sound(setting.random));
  job.outputs = {setting.frame + ".flac"};
  job.arguments = {"sox",          "-RV1",   "-m",    stems[0], stems[1], setting.work + ".au",
                   job.outputs[0], "reverb", "pitch", "300",    "rate",   "-v",
                   "44100"};
}

Recipe make_stills(Random& random) {
  Recipe recipe = make_assets("stills/still{}", [&] { return make_image(192, 108, 1, random); });
  recipe.script = "for still in stills/*; do pnmtopng $still > $still.png; rm $still; done";
  return recipe;
}

// It reads only what lies in the drawing's folder or below, so the drawing is at the top of the show.
void plan_rsvg(PlannedJob& job, const Setting& setting) {
  std::string board = R"(<svg xmlns="http://www.w3.org/2000/svg" width="800" height="200">)";
  for (int x = 0; const std::string& still : choose_assets("stills/still{}.png", 4, setting.random)) {
    board += fmt::format(R"(<image href="{}" x="{}" y="{:.3f}" width="192" height="108"/>)", still, x,
                         90 * uniform(setting.random));
    x += 200;
  }
  const std::string name = setting.work.substr(setting.work.rfind('/') + 1) + ".svg";
  add_fresh(job, name, board + "</svg>");
  job.outputs = {setting.frame + ".png"};
  job.arguments = {"rsvg-convert", "--zoom=1.5", name, "-o", job.outputs[0]};
}

void plan_pngquant(PlannedJob& job, const Setting& setting) {
  job.recipe.files = {{setting.work + ".ppm", make_image(160, 90, 1, setting.random)}};
  job.recipe.script = fmt::format("pnmtopng {0}.ppm > {0}.png", setting.work);
  job.fresh = {{setting.work + ".png", ""}};
  job.outputs = {setting.frame + ".png"};
  job.arguments = {"pngquant", "--force", "--output", job.outputs[0], setting.work + ".png"};
  job.environment.emplace_back("OMP_NUM_THREADS=1");
}

void plan_cwebp(PlannedJob& job, const Setting& setting) {
  add_fresh(job, setting.work + ".ppm", make_image(640, 480, 1, setting.random));
  job.outputs = {setting.frame + ".webp"};
  job.arguments = {"cwebp", "-quiet", setting.work + ".ppm", "-o", job.outputs[0]};
}

Recipe install_assimp(Random& /*random*/) {
  return {.script = std::string(kBundle) + "bundle /usr/bin/assimp assimp/bin/assimp assimp/lib"};
}

void plan_assimp(PlannedJob& job, const Setting& setting) {
  std::string mesh;
  for (int vertex = 0; vertex < 14000; ++vertex) {
    mesh += fmt::format("v {} {} {:.4f}\n", vertex / 2, vertex % 2, uniform(setting.random));
    if (vertex >= 2) mesh += "f -3 -2 -1\n";
  }
  add_fresh(job, setting.work + ".obj", mesh);
  job.outputs = {setting.frame + ".glb"};
  const std::string home = setting.software + "/assimp";
  job.arguments = {home + "/bin/assimp", "export", setting.work + ".obj", job.outputs[0], "-jiv", "-gsn"};
  job.environment.push_back("LD_LIBRARY_PATH=" + home + "/lib");
}

Recipe install_exiftool(Random& /*random*/) {
  return {.script =
              "mkdir -p exiftool/lib/Image; cp /usr/bin/exiftool exiftool\n"
              "cp -r /usr/share/perl5/Image/ExifTool* exiftool/lib/Image"};
}

void plan_exiftool(PlannedJob& job, const Setting& setting) {
  add_fresh(job, setting.work + ".args", fmt::format("-XMP:Title=take {}\n", setting.random.next()));
  job.outputs = {setting.frame + ".png"};
  const std::string home = setting.software + "/exiftool";
  job.arguments = {home + "/exiftool",
                   "-q",
                   "-@",
                   setting.work + ".args",
                   "-o",
                   job.outputs[0],
                   choose_assets("stills/still{}.png", 1, setting.random)[0]};
  job.environment.push_back("PERL5LIB=" + home + "/lib");
}

Recipe make_layers(Random& random) {
  return make_assets("shaders/layer{}.glsl", [&] {
    std::string text;
    for (int line = 0; line < 40; ++line)
      text += fmt::format("colour = sin(colour.yzwx * {:.4f}) + colour;\n", uniform(random));
    return text;
  });
}

void plan_glslang(PlannedJob& job, const Setting& setting) {
  std::string shader = fmt::format(
      "#version 450\n#extension GL_GOOGLE_include_directive : require\n"
      "layout(location = 0) out vec4 colour;\nvoid main() {{\ncolour = gl_FragCoord * {:.6f};\n",
      uniform(setting.random));
  for (const std::string& layer : choose_assets("layer{}.glsl", 6, setting.random))
    shader += fmt::format("#include \"{}\"\n", layer);
  add_fresh(job, setting.work + ".frag", shader + "}\n");
  job.outputs = {setting.work + ".spv"};
  job.arguments = {"glslangValidator",     "--quiet", "-V",          "-Ishaders",
                   setting.work + ".frag", "-o",      job.outputs[0]};
}

void plan_dot(PlannedJob& job, const Setting& setting) {
  std::string graph = "digraph {\n";
  for (uint64_t step = 2; step < 160; ++step)
    graph += fmt::format("step{} -> step{}\n", setting.random.below(step / 2), step / 2);
  add_fresh(job, setting.work + ".dot", graph + "}\n");
  job.outputs = {setting.work + ".svg"};
  job.arguments = {"dot", "-Tsvg", setting.work + ".dot", "-o", job.outputs[0]};
}

constexpr Kind kKinds[] = {
    {"sox", "sox", nullptr, make_stems, plan_sox},
    {"rsvg", "librsvg2-bin", nullptr, make_stills, plan_rsvg},
    {"pngquant", "pngquant and netpbm", nullptr, nullptr, plan_pngquant},
    {"cwebp", "webp", nullptr, nullptr, plan_cwebp},
    {"assimp", "assimp-utils", install_assimp, nullptr, plan_assimp},
    {"exiftool", "libimage-exiftool-perl", install_exiftool, make_stills, plan_exiftool},
    {"glslang", "glslang-tools", nullptr, make_layers, plan_glslang},
    {"dot", "graphviz", nullptr, nullptr, plan_dot},
};

}  // namespace

std::span<const Kind> untuned_kinds() { return kKinds; }

}  // namespace wick::bench
