// A scalable AV1 encoder for the tests of `import`, since FFmpeg has none. It reads 256 x 128
// pictures in I420, and writes OBUs: three spatial layers, each twice as wide as the one below,
// at 10 frames a second and with a key frame in each.
#include <aom/aom_encoder.h>
#include <aom/aomcx.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <vector>

namespace {

constexpr int kWidth = 256;
constexpr int kHeight = 128;
constexpr int kLayers = 3;
constexpr int kFps = 10;
constexpr int kBaseKbps = 20;

void require(aom_codec_err_t status) {
  if (status == AOM_CODEC_OK) return;
  std::fputs(aom_codec_err_to_string(status), stderr);
  std::abort();
}

void start(aom_codec_ctx_t& encoder) {
  aom_codec_enc_cfg_t config;
  require(aom_codec_enc_config_default(aom_codec_av1_cx(), &config, AOM_USAGE_REALTIME));
  config.g_w = kWidth;
  config.g_h = kHeight;
  config.g_timebase = {1, kFps};
  config.kf_min_dist = config.kf_max_dist = kFps;
  config.rc_target_bitrate = 0;
  aom_svc_params_t layers{};
  layers.number_spatial_layers = kLayers;
  layers.number_temporal_layers = layers.framerate_factor[0] = 1;
  for (int layer = 0; layer < kLayers; ++layer) {
    config.rc_target_bitrate += layers.layer_target_bitrate[layer] = kBaseKbps << layer;
    layers.max_quantizers[layer] = static_cast<int>(config.rc_max_quantizer);
    layers.scaling_factor_num[layer] = 1;
    layers.scaling_factor_den[layer] = 1 << (kLayers - 1 - layer);
  }
  require(aom_codec_enc_init(&encoder, aom_codec_av1_cx(), &config, 0));
  require(aom_codec_control(&encoder, AOME_SET_CPUUSED, 9));
  for (const int tool :
       {AV1E_SET_ENABLE_ORDER_HINT, AV1E_SET_ENABLE_TPL_MODEL, AV1E_SET_DELTAQ_MODE})
    require(aom_codec_control(&encoder, tool, 0));
  require(aom_codec_control(&encoder, AV1E_SET_SVC_PARAMS, &layers));
}

// Each layer has the buffer of its number. It refers to its own last picture, except beside a key
// frame, and to the layer below.
void choose_layer(aom_codec_ctx_t& encoder, int layer, bool is_key) {
  constexpr int kGolden = 3;
  aom_svc_layer_id_t id{layer, 0};
  aom_svc_ref_frame_config_t references{};
  std::ranges::fill(references.ref_idx, layer > 0 && is_key ? layer - 1 : layer);
  references.reference[0] = references.refresh[layer] = 1;
  if (layer > 0 && !is_key) {
    references.ref_idx[kGolden] = layer - 1;
    references.reference[kGolden] = 1;
  }
  require(aom_codec_control(&encoder, AV1E_SET_SVC_LAYER_ID, &id));
  require(aom_codec_control(&encoder, AV1E_SET_SVC_REF_FRAME_CONFIG, &references));
}

}  // namespace

int main() {
  aom_codec_ctx_t encoder;
  start(encoder);
  std::vector<unsigned char> pixels(kWidth * kHeight * 3 / 2);
  aom_image_t image;
  aom_img_wrap(&image, AOM_IMG_FMT_I420, kWidth, kHeight, 1, pixels.data());
  for (int frame = 0; std::fread(pixels.data(), pixels.size(), 1, stdin) == 1; ++frame) {
    for (int layer = 0; layer < kLayers; ++layer) {
      choose_layer(encoder, layer, frame % kFps == 0);
      require(aom_codec_encode(&encoder, &image, frame, 1, 0));
      aom_codec_iter_t place = nullptr;
      while (const aom_codec_cx_pkt_t* packet = aom_codec_get_cx_data(&encoder, &place)) {
        if (packet->kind == AOM_CODEC_CX_FRAME_PKT)
          std::fwrite(packet->data.frame.buf, 1, packet->data.frame.sz, stdout);
      }
    }
  }
  require(aom_codec_destroy(&encoder));
}
