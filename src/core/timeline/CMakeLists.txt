layercast_part(timeline USES layercast::base)
